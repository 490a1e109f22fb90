#include "commit/admission.h"

#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "shared/bell.h"
#include "shared/unflushed.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

class Crowd : public testing::Test {
 protected:
  Crowd() {
    while (region_.slot_count() < Admission::crowd_slots_min) lanes_.push_back(handle_.lane());
  }
  ~Crowd() override { instrumented::on_step(nullptr); }

  // Their holders never leave by themselves, as if they were paused or dead.
  void take_tickets(uint64_t count) {
    for (uint64_t taken = 0; taken < count; ++taken) (void)holders_.emplace_back(region_).enter();
  }
  bool must_wait() {
    Admission probe(region_);
    const bool waits = probe.enter();
    probe.leave();
    return waits;
  }
  void commit(Lane& lane, const Deadline& deadline) {
    const auto edit = [](PageEditor& editor) { return editor.create(first_user_page), true; };
    ASSERT_TRUE(order_edits(lane.committer(), edit, deadline));
  }
  void count(std::string_view wanted, std::atomic<int>& times) {
    instrumented::on_step([wanted, &times](std::string_view step) { times += step == wanted ? 1 : 0; });
  }

  test::TempDir directory_;
  Handle handle_{directory_.file(), {}};
  const Region& region_ = handle_.log().region();
  std::list<Handle::LanePtr> lanes_;
  std::list<Admission> holders_;
  std::atomic<int> steps_ = 0;
};

TEST_F(Crowd, OnlySoManyAreAdmittedAndEachWhoLeavesLetsOneIn) {
  take_tickets(TicketQueue::admitted_max - 1);
  EXPECT_FALSE(must_wait());
  take_tickets(1);
  Admission first(region_), second(region_);
  ASSERT_TRUE(first.enter());
  ASSERT_TRUE(second.enter());
  holders_.back().leave();
  count("commit.awaits_admission", steps_);
  first.await(Deadline(Deadline::forever));
  EXPECT_EQ(steps_, 0);
  second.await(Deadline(Deadline::forever));
  EXPECT_GT(steps_, 0);
}

TEST_F(Crowd, ThousandsWhoStopInTheQueueHoldUpOneCommitAndNoMore) {
  take_tickets(5000);
  count("commit.writes_off_the_front", steps_);
  for (int commits = 0; commits < 100; ++commits) commit(*lanes_.front(), Deadline(Deadline::forever));
  EXPECT_EQ(steps_, 1);
}

// The queue moves by one at each look. So far back, hardly any nap is drawn shorter than the longest. A busy machine only lengthens them.
TEST_F(Crowd, OneWhoIsFarBackInAQueueThatMovesSeldomLooks) {
  constexpr uint64_t looks = 4;
  TicketQueueState& state = region_->admission.single;
  state.tickets.fetch_add(uint64_t{1} << 32);
  uint64_t looked = 0;
  instrumented::on_step([&](std::string_view step) {
    if (step != "commit.awaits_admission") return;
    if (++looked > looks) throw std::runtime_error("enough");
    state.counted.fetch_add(1);
  });
  TicketQueue queue(region_, state);
  ASSERT_TRUE(queue.enter());
  const platform::Nanos began = platform::now();
  EXPECT_THROW(queue.await(Deadline(Deadline::forever)), std::runtime_error);
  EXPECT_GE(platform::now() - began, (looks - 1) * 300 * platform::millisecond);
}

TEST(Deadline, ACallThatCanBeInterruptedTakesNoLongNap) {
  const std::function<bool()> never = [] { return false; };
  const Deadline call(Deadline::forever, &never);
  Deadline step = call.for_step(Deadline::forever);
  step.allow_long_naps(true);
  EXPECT_EQ(step.nap(Deadline::forever), call.nap(Deadline::forever));
}

TEST_F(Crowd, OneWhoWaitsForAnExclusiveTransactionKeepsItsTicket) {
  Committer& holder = lanes_.back()->committer();
  commit(*lanes_.back(), Deadline(Deadline::forever));
  holder.begin_exclusive(Deadline(Deadline::forever));
  const std::jthread waiter([&] { commit(*lanes_.front(), Deadline(Deadline::forever)); });
  EXPECT_TRUE(test::eventually([&] { return region_->gate.wakings.load() != 0; }));
  EXPECT_EQ(TicketQueue(region_, region_->admission.single).length(), 1);
  holder.end_exclusive();
}

TEST_F(Crowd, OneWhoGivesUpOnAnExclusiveTransactionLeavesTheQueue) {
  Committer& holder = lanes_.back()->committer();
  commit(*lanes_.back(), Deadline(Deadline::forever));
  holder.begin_exclusive(Deadline(Deadline::forever));
  const std::function<bool()> has_slept = [&] { return region_->gate.wakings.load() != 0; };
  EXPECT_TRUE(
      caught([&] { commit(*lanes_.front(), Deadline(Deadline::forever, &has_slept)); }, Errc::interrupted));
  EXPECT_EQ(TicketQueue(region_, region_->admission.single).length(), 0);
  holder.end_exclusive();
}

// One real waiter, and a count of wakings that stands for thousands of others. A busy machine only lowers what is counted.
class CrowdAtTheGate : public Crowd {
 protected:
  void expect_few_looks_and_fewer_probes(Atomic<uint32_t>& wakings,
                                         const std::function<void(const Deadline&)>& wait) {
    constexpr int looks = 8;
    int looks_left = looks;
    const std::function<bool()> at_each_look = [&] {
      wakings.fetch_add(1'000'000);
      return --looks_left == 0;
    };
    lanes_.back()->committer().begin_exclusive(Deadline(Deadline::forever));
    count("exclusive.probes_holder", steps_);
    const platform::Nanos began = platform::now();
    EXPECT_TRUE(caught([&] { wait(Deadline(Deadline::forever, &at_each_look)); }, Errc::interrupted));
    const platform::Nanos took = platform::now() - began;
    EXPECT_GE(took, (looks - 3) * 100 * platform::millisecond);
    EXPECT_LE(steps_, 2 + took / platform::second);
    lanes_.back()->committer().end_exclusive();
  }
};

TEST_F(CrowdAtTheGate, CommittersLeaveItsHolderTheCores) {
  expect_few_looks_and_fewer_probes(region_->gate.wakings, [&](const Deadline& deadline) {
    lanes_.front()->committer().admit(Retry::exclusive, deadline);
  });
}

TEST_F(CrowdAtTheGate, ExclusiveTransactionsFarBackInTheLineLeaveItsHolderTheCores) {
  expect_few_looks_and_fewer_probes(region_->gate.line.wakings, [&](const Deadline& deadline) {
    region_->gate.line.tickets.fetch_add(100);
    lanes_.front()->committer().begin_exclusive(deadline);
  });
}

// The sleepers stand for live waiters. They keep their tickets, as they would behind a stalled disk.
TEST_F(Crowd, AStandstillLetsInAFewOfTheLiveAndNotAll) {
  constexpr uint64_t sleepers = 200;
  TicketQueueState& queue = region_->admission.single;
  take_tickets(TicketQueue::admitted_max + sleepers);
  std::atomic<bool> is_over = false;
  std::list<std::jthread> threads;
  for (uint64_t index = 0; index < sleepers; ++index) {
    BellState& word = queue.seat_of(TicketQueue::admitted_max + index).bell;
    threads.emplace_back([&is_over, bell = Bell(word)] {
      for (uint32_t signal = bell.signal(); !is_over; signal = bell.signal())
        bell.wait(signal, 3600 * platform::second);
    });
    EXPECT_TRUE(test::eventually([&] { return word.load() != Bell(word).signal(); }));
  }
  count("commit.writes_off_the_front", steps_);
  Admission last(region_);
  EXPECT_TRUE(last.enter());
  last.await(Deadline(Deadline::forever));
  EXPECT_GT(steps_, 2);
  is_over = true;
  for (TicketQueueState::Seat& seat : queue.seats) Bell(seat.bell).ring();
}

TEST_F(Crowd, PlacesOfThoseWhoStopOneByOneComeBack) {
  for (uint64_t stopped = 0; stopped < 3 * TicketQueue::admitted_max; ++stopped) {
    take_tickets(1);
    for (uint64_t passed = 0; passed < TicketQueue::write_off_distance / 16; ++passed)
      ASSERT_FALSE(must_wait());
  }
}

TEST_F(Crowd, BehindALongQueueALaneThatMakesNoPauseTakesOneTicketForSeveralCommits) {
  constexpr int commits = 1000, stint = 8;
  take_tickets(stint * Admission::waiters_per_commit);
  count("commit.has_ticket", steps_);
  Admission eager(region_), throttled(region_);
  for (int made = 0; made < commits; ++made, eager.leave()) (void)eager.enter();
  EXPECT_GE(steps_, commits / stint);
  EXPECT_LT(steps_, commits);
  steps_ = 0;
  for (int made = 0; made < commits; ++made, throttled.leave()) (void)throttled.enter(false);
  EXPECT_EQ(steps_, commits);
}

TEST_F(Crowd, OneWhoCommitsNowAndThenDoesNotWaitForStints) {
  region_->admission.for_stints.tickets.fetch_add(2000);
  EXPECT_FALSE(must_wait());
  Admission eager(region_);
  EXPECT_TRUE(test::eventually([&] { return !eager.enter() && eager.enter(); }));
}

TEST_F(Crowd, PlacesInANarrowWindowComeBackAsSoon) {
  constexpr uint64_t window = 4;
  std::list<TicketQueue> stopped;
  TicketQueue passer(region_, region_->admission.for_stints);
  while (stopped.size() < 3 * window) {
    ASSERT_FALSE(stopped.emplace_back(region_, region_->admission.for_stints).enter(window));
    for (int passed = 0; passed < 40; ++passed, passer.leave()) ASSERT_FALSE(passer.enter(window));
  }
}

TEST_F(Crowd, WhileTheFlushLagsACommitKeepsItsPlaceUntilItIsDurable) {
  commit(*lanes_.back(), handle_.deadline());
  take_tickets(TicketQueue::admitted_max - 1);
  instrumented::always_choose("commit.flush_lags");
  commit(*lanes_.front(), handle_.deadline());
  instrumented::always_choose(nullptr);
  const TicketQueue queue(region_, region_->admission.single);
  EXPECT_EQ(queue.length(), TicketQueue::admitted_max);
  lanes_.front()->committer().await_durable(lanes_.front()->committer().position(), handle_.deadline());
  EXPECT_EQ(queue.length(), TicketQueue::admitted_max - 1);
}

// Or each of its syncs would serve only a few hundred of a crowd.
TEST_F(Crowd, ASlowDiskTakesMoreUnflushedCommitsBeforeAnyKeepsItsPlace) {
  const auto commit_until_one_keeps_its_place = [&](platform::Nanos flush, uint64_t most) {
    region_->flush.traffic.typical_ns.set(flush);
    for (auto lane = lanes_.begin(); steps_ == 0 && unflushed_commits(region_) < most;) {
      Committer& committer = (*lane)->committer();
      const auto edit = [&](PageEditor& editor) {
        ++*editor.edit(first_user_page);
        return committer.draft().add_commit(), true;
      };
      ASSERT_TRUE(order_edits(committer, edit, Deadline(Deadline::forever), {}, UINT64_MAX));
      if (++lane == lanes_.end()) lane = lanes_.begin();
    }
  };
  commit(*lanes_.front(), handle_.deadline());
  count("commit.keeps_ticket", steps_);
  const uint64_t on_a_quick_disk = Admission::unflushed_per_core * platform::usable_cores();
  commit_until_one_keeps_its_place(50 * platform::millisecond, on_a_quick_disk + 1);
  EXPECT_EQ(steps_, 0);
  commit_until_one_keeps_its_place(platform::millisecond, on_a_quick_disk + 2);
  EXPECT_EQ(steps_, 1);
}

TEST_F(Crowd, NeitherAnExclusiveTransactionNorACommitWithNoTimeQueues) {
  commit(*lanes_.front(), handle_.deadline());
  take_tickets(TicketQueue::admitted_max);
  count("commit.has_ticket", steps_);
  commit(*lanes_.front(), Deadline(0));
  lanes_.back()->committer().begin_exclusive(handle_.deadline());
  commit(*lanes_.back(), handle_.deadline());
  EXPECT_EQ(steps_, 0);
}

TEST_F(Crowd, AnInterruptionEndsTheWaitAndGivesUpThePlace) {
  commit(*lanes_.front(), handle_.deadline());
  take_tickets(TicketQueue::admitted_max);
  const std::function<bool()> always = [] { return true; };
  EXPECT_TRUE(
      caught([&] { commit(*lanes_.front(), Deadline(Deadline::forever, &always)); }, Errc::interrupted));
  holders_.back().leave();
  EXPECT_FALSE(must_wait());
}

}  // namespace
}  // namespace wharf
