#include <gtest/gtest.h>

#include "checkpoint/log_changes.h"
#include "commit/commit_loop.h"
#include "pager/pager.h"
#include "store/root.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

TEST(Sweep, ReadsOnlyTheLastEntriesOfAHotPage) {
  constexpr int commits = 10'000;
  const test::TempDir dir;
  Options options{.geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = 128 << 20;
  Pager pager(dir.file(), options);
  const Pager::LanePtr lane = pager.lane();
  LogPosition end{};
  for (int commit = 0; commit < commits; ++commit) {
    const auto touch = [&](PageEditor& editor) {
      ++*editor.edit(first_user_page);
      return true;
    };
    end = order_edits(lane->committer(), touch, pager.deadline()).value();
  }
  lane->committer().await_durable(end, pager.deadline());

  int signs_of_progress = 0;  // one for each 256 entries
  const Log& log = pager.log();
  LogChanges changes(log, grid_of(log.region()), log.reset().horizon_position(), end,
                     [&] { ++signs_of_progress; });
  GroupVersions versions;
  EXPECT_EQ(changes.find_versions(0, {}, versions), 1);
  EXPECT_EQ(versions[first_user_page].size(), 1);
  EXPECT_LE(signs_of_progress, 3);
}

}  // namespace
}  // namespace wharf
