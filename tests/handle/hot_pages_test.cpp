#include "read/hot_pages.h"

#include <gtest/gtest.h>

#include <string>

#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

constexpr PageId counted = 7;

class HotPagesTest : public testing::Test {
 protected:
  HotPagesTest() {
    commit(*first_, [](PageEditor& pages) { pages.create(counted); });
  }

  void commit(Lane& lane, const std::function<void(PageEditor&)>& edit) {
    const auto build = [&](PageEditor& pages) { return edit(pages), true; };
    order_edits(lane.committer(), build, handle_.deadline());
  }
  void count(Lane& lane) {
    commit(lane, [](PageEditor& pages) { ++*pages.edit(counted); });
  }
  void count_in_turns(int times) {
    for (int time = 0; time < times; ++time) count(time % 2 == 0 ? *second_ : *first_);
  }
  int count_seen_by_a_new_lane() {
    const Handle::LanePtr& lane = readers_.emplace_back(handle_.lane());
    lane->pin(Start::ordered);
    return *lane->read(counted).body();
  }
  bool is_shared() const { return HotPages(region_).has(counted, no_position, handle_.ordered()); }
  char* shared_body() const {
    const size_t place_bytes = cache_line_bytes + region_.page_bytes();
    return region_.hot_area().data() + counted * place_bytes + cache_line_bytes + sizeof(PageHeader);
  }

  test::TempDir directory_;
  Handle handle_{directory_.file(), {}};
  const Region& region_ = handle_.log().region();
  Handle::LanePtr first_ = handle_.lane();
  Handle::LanePtr second_ = handle_.lane();
  std::vector<Handle::LanePtr> readers_;
};

TEST_F(HotPagesTest, ALoneWriterLeavesNoCopy) {
  for (int time = 0; time < 10; ++time) count(*first_);
  for (int time = 0; time < 10; ++time) {
    count(*first_);
    first_->committer().await_durable(handle_.ordered(), handle_.deadline());  // whose padding is no company
  }
  EXPECT_FALSE(is_shared());
  count(*second_);
  EXPECT_TRUE(is_shared());
}

// Nothing is flushed, so the entries are only in the staging buffers.
TEST_F(HotPagesTest, AReaderOfACopyNeedsNoEntry) {
  count_in_turns(10);
  char& newest_entry = *region_.staging(load_bucket(region_, counted).newest.staged);
  newest_entry ^= 1;
  EXPECT_EQ(count_seen_by_a_new_lane(), 10);
  newest_entry ^= 1;
}

TEST_F(HotPagesTest, ATornCopyIsIgnoredAndALateOneIsBroughtUpToDate) {
  count_in_turns(10);
  const std::string late(region_.hot_area().begin(), region_.hot_area().end());
  ++*shared_body();
  EXPECT_EQ(count_seen_by_a_new_lane(), 10);

  count_in_turns(5);
  std::copy(late.begin(), late.end(), region_.hot_area().begin());
  EXPECT_EQ(count_seen_by_a_new_lane(), 15);
}

TEST_F(HotPagesTest, OnlyManyLanesOnALargeFileMoveTheirCopiesToTheWideArea) {
  const auto is_in_wide_area = [&](uint64_t file_bytes) {
    WideArea::widen(region_, file_bytes);
    const char before = *shared_body();
    count_in_turns(2);
    EXPECT_TRUE(is_shared());
    return *shared_body() == before;
  };
  constexpr uint64_t small = 100 << 20, large = 200 << 20;
  EXPECT_FALSE(is_in_wide_area(large));
  for (int lane = 0; lane < 8; ++lane) EXPECT_EQ(count_seen_by_a_new_lane(), 2);
  EXPECT_FALSE(is_in_wide_area(small));
  EXPECT_TRUE(is_in_wide_area(large));
  EXPECT_EQ(count_seen_by_a_new_lane(), 6);
}

TEST_F(HotPagesTest, ASnapshotDoesNotSeeANewerCopy) {
  count_in_turns(4);
  const Handle::LanePtr old = handle_.lane();
  old->pin(Start::ordered);
  count_in_turns(4);
  EXPECT_EQ(*old->read(counted).body(), 4);
}

}  // namespace
}  // namespace wharf
