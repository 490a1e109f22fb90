// Far more checkpointers are paused than a simulated run has processes. Slots that announce pages stand in
// for them.
#include <gtest/gtest.h>

#include <deque>

#include "checkpoint/carrier.h"
#include "commit/commit_loop.h"
#include "pager/pager.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

constexpr Geometry smallest{.page_bytes = 512, .segment_bytes = 16 << 10, .index_buckets = 1024};
constexpr uint64_t smallest_cap = 96 << 10;
constexpr uint32_t pages_each = 4;  // the most that one announces at this geometry

class PausedCheckpointers : public testing::Test {
 protected:
  void open(uint64_t log_bytes_max, uint32_t sleepers) {
    pager_ = std::make_unique<Pager>(
        dir_.file(),
        Options{.timeout = test::patience, .log_bytes_max = log_bytes_max, .geometry = smallest});
    pages_ = sleepers * pages_each;
    for (uint32_t index = 0; index < sleepers; ++index) {
      const OwnSlot& slot = sleepers_.emplace_back(pager_->log().region());
      slot->pages_horizon.store(LogPosition{1});
      slot->pages.store(PageRun{first_user_page + index * pages_each, pages_each}.pack());
    }
  }

  // Puts the round's number in each of their pages.
  void commit_round(uint64_t round) {
    const Pager::LanePtr lane = pager_->lane();
    for (uint32_t done = 0; done < pages_; done += pager_->commit_pages_max()) {
      const auto build = [&](PageEditor& editor) {
        for (uint32_t index = done; index < pages_ && editor.pages_left() > 0; ++index)
          store(editor.create(first_user_page + index), round);
        return true;
      };
      lane->committer().await_durable(order_edits(lane->committer(), build, pager_->deadline()).value(),
                                      pager_->deadline());
    }
  }

  void expect_round(uint64_t round) {
    const std::unique_ptr<Lane> lane = pager_->cold_lane();
    lane->pin(Start::durable);
    for (uint32_t index = 0; index < pages_; ++index)
      ASSERT_EQ(load<uint64_t>(lane->read(first_user_page + index).body()), round);
  }

  test::TempDir dir_;
  std::unique_ptr<Pager> pager_;
  std::deque<OwnSlot> sleepers_;
  uint32_t pages_ = 0;
};

TEST_F(PausedCheckpointers, HoldUpNoCommitThoughTheirPagesWouldFillTheLog) {
  constexpr uint64_t rounds = 20;
  open(smallest_cap, 64);
  const uint64_t pinned_bytes = uint64_t{pages_} * (smallest.page_bytes + 112);
  ASSERT_GT(pinned_bytes, smallest_cap);
  for (uint64_t round = 1; round <= rounds; ++round) {
    commit_round(round);
    ASSERT_LE(pager_->stats().backlog_bytes, smallest_cap + 3 * pinned_bytes);
  }
  expect_round(rounds);
}

TEST_F(PausedCheckpointers, LetCheckpointsRestWhileNobodyCommits) {
  open(smallest_cap, 16);
  commit_round(1);
  pager_->checkpoint(pager_->deadline());
  EXPECT_TRUE(test::eventually([&] { return !checkpoint_due(pager_->log()); }));
  expect_round(1);
}

TEST_F(PausedCheckpointers, WhosePagesAreTooManyToListFailACheckpointBeforeItFillsTheLog) {
  open(4 << 20, 300);
  commit_round(1);
  try {
    pager_->checkpoint(pager_->deadline());
    ADD_FAILURE() << "the checkpoint succeeded";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::no_space);
  }
  EXPECT_EQ(pager_->stats().carried_pages, 0U);
  sleepers_.clear();
  pager_->checkpoint(pager_->deadline());
  expect_round(1);
}

}  // namespace
}  // namespace wharf
