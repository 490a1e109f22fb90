#include <gtest/gtest.h>

#include <thread>

#include "checkpoint/log_changes.h"
#include "commit/commit_loop.h"
#include "pager/pager.h"
#include "platform/instrumented/hooks.h"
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

TEST(Sweep, ACloserWhoseTimeIsUpMayLoseItsLastPiece) {
  const test::TempDir dir;
  std::optional<Pager> pager;
  const Region* region = nullptr;
  int lost_pieces = 0;
  // A rival raises the fence: before the closer's root, and before any write of the background thread's.
  instrumented::on_step([&, closer = std::this_thread::get_id()](std::string_view step) {
    const bool closing = std::this_thread::get_id() == closer;
    if (step != (closing ? "checkpoint.before_reset" : "piece.before_announce")) return;
    (*region)->checkpoint.sweep.fence.fetch_add(1);
    if (closing) ++lost_pieces;
  });
  pager.emplace(dir.file(), Options{.timeout = {}, .log_bytes_max = 8 << 20, .geometry = Geometry::tiny()});
  region = &pager->log().region();
  const Deadline forever(Deadline::forever);
  for (PageId id = first_user_page; id < 200; ++id) {
    const Pager::LanePtr lane = pager->lane();
    const auto fill = [&](PageEditor& editor) {
      std::fill_n(editor.create(id), pager->body_bytes(), 'x');
      return true;
    };
    lane->committer().await_durable(order_edits(lane->committer(), fill, forever).value(), forever);
  }
  Pager::CloseFailure failure;
  pager->report_close_to(failure);
  pager.reset();
  instrumented::on_step(nullptr);
  EXPECT_GE(lost_pieces, 1);
  ASSERT_TRUE(failure.cause);
  EXPECT_THROW(std::rethrow_exception(failure.cause), Error);
}

}  // namespace
}  // namespace wharf
