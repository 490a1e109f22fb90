#include "shared/page_alarms.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

class PageAlarms : public testing::Test {
 protected:
  static constexpr std::array<PageId, 2> watched = {5, 6};

  void change(PageId id) {
    const auto edit = [&](PageEditor& pages) { return pages.create(id) != nullptr; };
    order_edits(handle_.lane()->committer(), edit, handle_.deadline());
  }
  uint32_t rings() const { return region_->alarms.signal.load(); }

  test::TempDir directory_;
  Handle handle_{directory_.file("db"), {}};
  const Region& region_ = handle_.log().region();
};

TEST_F(PageAlarms, OnlyTheFirstChangeToAWatchedPageWakesAnyone) {
  change(5);
  const LogPosition since = handle_.ordered();
  sleep_while_unchanged(region_, watched, since, 0);
  change(7);
  EXPECT_EQ(rings(), 0);
  EXPECT_TRUE(are_unchanged(region_, watched, since));
  change(6);
  change(6);
  EXPECT_EQ(rings(), 1);
  EXPECT_FALSE(are_unchanged(region_, watched, since));
}

TEST_F(PageAlarms, AChangeAtAnyMomentEndsASleepWithNoTimeout) {
  change(5);
  for (int round = 0; round < 200; ++round) {
    const std::jthread watcher([&, since = handle_.ordered()] {
      sleep_while_unchanged(region_, watched, since, Deadline::forever);
    });
    for (int delay = 0; delay < round % 8; ++delay) change(7);
    change(watched[round % 2]);
  }
  EXPECT_LE(rings(), 200);
}

}  // namespace
}  // namespace wharf
