// What keeps background work, the kernel's included, out of the committers' way.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "checkpoint/stint.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/temp_dir.h"
#include "txn/large/chunks.h"

namespace wharf {
namespace {

void commit_page(Handle& handle, PageId page, char byte = 'x') {
  const Handle::LanePtr lane = handle.lane();
  const auto fill = [&](PageEditor& editor) {
    std::fill_n(editor.create(page), handle.body_bytes(), byte);
    return true;
  };
  lane->committer().await_durable(order_edits(lane->committer(), fill, handle.deadline()).value(),
                                  handle.deadline());
}

// The holder commits only until a sweep is due, and each of its writes is slow, as under a CPU limit.
TEST(Stalls, AHandleThatIsHeldBackHandsTheSweepOn) {
  std::atomic<bool> begun = false, handed_over = false;
  instrumented::on_step([&](std::string_view step) {
    if (step == "sweep.handed_over") handed_over = true;
    if (step != "checkpoint.before_write" || handed_over) return;
    begun = true;
    platform::sleep_for(20 * platform::millisecond);
  });
  {
    const test::TempDir dir;
    Options options{.geometry = Geometry::tiny()};
    options.geometry.checkpoint_bytes = 4 << 20;
    Handle holder(dir.file(), options), other(dir.file(), options);
    PageId page = first_user_page;
    while (!begun) commit_page(holder, page++);
    const LogPosition target = holder.log().reset().target();
    while (!handed_over && holder.log().reset().horizon_position() < target)
      commit_page(other, first_user_page);
    EXPECT_TRUE(handed_over);
  }
  instrumented::on_step(nullptr);
}

// A CPU limit mostly strikes while the holder rests between steps, and makes the next one late.
TEST(Stalls, AStintCountsTheTimeInWhichTheHolderCouldNotRun) {
  using platform::millisecond;
  Stint stint;
  for (int step = 0; step < 1000; ++step) stint.add(millisecond, 0, step * millisecond);
  EXPECT_FALSE(stint.is_over());
  EXPECT_EQ(stint.reluctance(platform::second), 0);
  for (int step = 0; step < 3; ++step) stint.add(90 * millisecond, millisecond, platform::second);
  EXPECT_TRUE(stint.is_over());
  EXPECT_GT(stint.reluctance(platform::second), stint.reluctance(3 * platform::second));
  EXPECT_GT(stint.reluctance(3 * platform::second), 0);
  EXPECT_EQ(stint.reluctance(10 * platform::second), 0);
}

TEST(Stalls, AStintLastsLongerIfItsSuccessorWouldReadTheLogAgainUnlessALimitIsKnown) {
  Stint stint;
  stint.begin(std::nullopt);
  stint.add(0, platform::second, 0);
  EXPECT_FALSE(stint.is_over(true));
  stint.add(0, 5 * platform::second, 0);
  EXPECT_TRUE(stint.is_over(true));
  stint.begin(10 * platform::millisecond);
  stint.add(0, 5 * platform::millisecond, 0);
  EXPECT_TRUE(stint.is_over(true));
}

TEST(Stalls, UnderAKnownLimitAStintEndsBeforeThatStrikes) {
  Stint stint;
  stint.begin(10 * platform::millisecond);
  stint.add(0, platform::millisecond, 0);
  EXPECT_FALSE(stint.is_over());
  stint.add(0, 4 * platform::millisecond, 0);
  EXPECT_TRUE(stint.is_over());
}

TEST(Stalls, HandlesThatStartTogetherMarkTheFileOnce) {
  const test::TempDir dir;
  const auto commit_stopping_at = [&](std::string_view stop) {
    instrumented::on_step([&](std::string_view step) {
      if (step == stop)
        raise(SIGSTOP);
      else if (step == "open.before_in_use_mark")
        _exit(1);
    });
    Handle handle(dir.file(), {});
    commit_page(handle, first_user_page);
    _exit(0);
  };
  test::Child first([&] { commit_stopping_at("open.before_in_use_mark"); });
  ASSERT_TRUE(first.stops());
  test::Child second([&] { commit_stopping_at("open.waits_for_mark"); });
  ASSERT_TRUE(second.stops());
  first.resume();
  ASSERT_TRUE(first.succeeds());
  second.resume();
  EXPECT_TRUE(second.succeeds());
}

TEST(Stalls, BesideOtherCommitsAChunkOfWholePagesIsSmaller) {
  const test::TempDir dir;
  Handle handle(dir.file(), {});
  txn::Chunker chunker(handle);
  const auto commit_chunk = [&] {
    chunker.commit(*handle.lane(), [&](txn::Chunk& pages) {
      std::fill_n(pages.create(first_user_page), handle.body_bytes(), 'c');
    });
  };
  commit_chunk();
  EXPECT_EQ(chunker.whole_pages_max(), chunker.budget_pages());
  commit_page(handle, first_user_page + 1);
  commit_chunk();
  EXPECT_LT(chunker.whole_pages_max(), chunker.budget_pages());
}

void take_the_cores(FlushState& flush) {
  flush.spin.crowded_at.set(platform::now());
  flush.spin.pause_ns.set(1000 * platform::second);
}

TEST(Stalls, AFlushThreadIsCalledEvenWhileNobodyMaySpin) {
  if (!Spinner::has_cores()) GTEST_SKIP() << "there is none with so few cores";
  const test::TempDir dir;
  const Handle handle(dir.file(), {});
  FlushState& flush = handle.log().region()->flush;
  take_the_cores(flush);
  flush.traffic.heavy.set(1);
  EXPECT_FALSE(Spinner(flush.spin).is_allowed());
  EXPECT_TRUE(Flusher::take_call_for_flush_thread(handle.log().region()));
}

TEST(Stalls, ABusyReaderOffersItsCoreOnlyWhileCommitsAreShortOfThem) {
  std::atomic<bool> offered = false;
  instrumented::on_step([&](std::string_view step) {
    if (step == "read.offers_core") offered = true;
  });
  {
    const test::TempDir dir;
    Handle handle(dir.file(), {});
    FlushState& flush = handle.log().region()->flush;
    const Handle::LanePtr lane = handle.lane();
    take_the_cores(flush);
    for (int count = 0; count < 10'000; ++count) lane->pin(Start::durable);
    EXPECT_FALSE(offered);
    flush.has_flush_thread.set(1);
    for (const Deadline deadline = handle.deadline(); !offered && !deadline.passed();)
      lane->pin(Start::durable);
    EXPECT_TRUE(offered);
  }
  instrumented::on_step(nullptr);
}

}  // namespace
}  // namespace wharf
