#include <gtest/gtest.h>

#include <semaphore>
#include <thread>

#include "checkpoint/log_changes.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "store/root.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

bool horizon_comes_to(const Handle& handle, LogPosition position) {
  for (const Deadline limit(60 * platform::second); !limit.passed();
       platform::sleep_for(platform::millisecond)) {
    if (handle.log().reset().horizon_position() >= position) return true;
  }
  return false;
}

TEST(Sweep, ReadsOnlyTheLastEntriesOfAHotPage) {
  constexpr int commits = 10'000;
  const test::TempDir dir;
  Options options{.geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = 128 << 20;
  Handle handle(dir.file(), options);
  const Handle::LanePtr lane = handle.lane();
  LogPosition end{};
  for (int commit = 0; commit < commits; ++commit) {
    const auto touch = [&](PageEditor& editor) {
      ++*editor.edit(first_user_page);
      return true;
    };
    end = order_edits(lane->committer(), touch, handle.deadline()).value();
  }
  lane->committer().await_durable(end, handle.deadline());

  int signs_of_progress = 0;  // one for each 256 entries
  const Log& log = handle.log();
  LogChanges changes(log, grid_of(log.region()), log.reset().horizon_position(), end,
                     [&] { ++signs_of_progress; });
  GroupVersions versions;
  EXPECT_EQ(changes.find_versions(0, {}, versions), 1);
  EXPECT_EQ(versions[first_user_page].size(), 1);
  EXPECT_LE(signs_of_progress, 3);
}

// With a short list, a pass holds a few groups, and none holds the hot one.
TEST(Sweep, FindsTheSameVersionsInOrderAsByTheIndex) {
  constexpr uint32_t groups = 40;
  const test::TempDir dir;
  Options options{.geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = 128 << 20;
  options.geometry.index_buckets = 1 << 16;  // so that the log is the shorter to read
  Handle handle(dir.file(), options);
  const Handle::LanePtr lane = handle.lane();
  const Log& log = handle.log();
  const Grid grid = grid_of(log.region());
  std::vector<LogPosition> ends;
  for (uint32_t commit = 0; commit < 1500; ++commit) {
    const PageId id = grid.first_page(1 + (commit % 2 == 0 ? 7 : commit / 2 % groups)) + commit % 3;
    const auto touch = [&](PageEditor& editor) {
      (commit < 6 * groups ? editor.create(id) : editor.edit(id))[commit % 100] =
          static_cast<char>(commit | 1);
      return true;
    };
    ends.push_back(order_edits(lane->committer(), touch, handle.deadline()).value());
  }
  lane->committer().await_durable(ends.back(), handle.deadline());

  const Snapshots snapshots({ends[300], ends[900]});
  const auto versions_with = [&](const char* first_choice, const char* later_choice) {
    instrumented::always_choose(first_choice);
    LogChanges changes(log, grid, log.reset().horizon_position(), ends[1400], [] {});
    instrumented::always_choose(later_choice);
    std::vector<Versions> all;
    for (uint32_t group = 1; group <= groups; ++group) {
      GroupVersions versions;
      changes.find_versions(group, snapshots, versions);
      for (const uint32_t index : indexes_of(versions.pages())) all.push_back(versions[index]);
    }
    instrumented::always_choose(nullptr);
    return all;
  };
  int passes = 0;
  instrumented::on_step([&](std::string_view step) {
    if (step == "sweep.sorts_log") ++passes;
  });
  const std::vector<Versions> by_index = versions_with("sweep.lists_the_other_way", nullptr);
  EXPECT_EQ(by_index.size(), 3 * groups);
  EXPECT_EQ(passes, 0);
  EXPECT_EQ(versions_with("sweep.lists_the_other_way", "sweep.finds_log_cold"), by_index);
  EXPECT_EQ(passes, 1);
  EXPECT_EQ(versions_with("sweep.short_list", "sweep.short_list"), by_index);
  EXPECT_GT(passes, 5);
  instrumented::on_step({});
}

// As a large transaction's chunks are. They count towards its delays, which only a sweep can end.
TEST(Sweep, BeginsForCommitsThatNobodyFlushes) {
  const test::TempDir dir;
  Options options{.geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = options.geometry.page_bytes;
  Handle handle(dir.file(), options);
  const Handle::LanePtr lane = handle.lane();
  const auto fill = [&](PageEditor& editor) {
    std::fill_n(editor.create(first_user_page), handle.body_bytes(), 'x');
    return true;
  };
  const LogPosition end = order_edits(lane->committer(), fill, handle.deadline()).value();
  EXPECT_TRUE(horizon_comes_to(handle, end));
}

// Or others would wait for a silent holder, and then waste its checkpoint step.
TEST(Sweep, GoesOnInTheBackgroundWhenItsCallerLeavesHalfWay) {
  const test::TempDir dir;
  Handle handle(dir.file(), {});
  const Handle::LanePtr lane = handle.lane();
  const auto touch_many_groups = [&](PageEditor& editor) {
    for (PageId group = 0; group < 100; ++group)
      *editor.create(first_user_page + group * group_pages_max) = 1;
    return true;
  };
  const LogPosition end = order_edits(lane->committer(), touch_many_groups, handle.deadline()).value();
  lane->committer().await_durable(end, handle.deadline());
  const std::function<bool()> always = [] { return true; };
  EXPECT_THROW(handle.checkpoint(Deadline(Deadline::forever, &always)), Error);
  EXPECT_TRUE(horizon_comes_to(handle, end));
}

// A busy machine only lowers the count.
TEST(Sweep, ThreadsThatWaitForAnothersLookAboutAsOftenAsAFewWould) {
  constexpr int crowd = 200, looks_to_learn_its_size = 8;
  const test::TempDir dir;
  Handle handle(dir.file(), {});
  const Handle::LanePtr lane = handle.lane();
  const auto edit = [](PageEditor& editor) { return *editor.create(first_user_page) = 1, true; };
  const LogPosition end = order_edits(lane->committer(), edit, handle.deadline()).value();
  lane->committer().await_durable(end, handle.deadline());
  struct Progress {
    std::atomic<bool> is_held, may_go_on;
    std::atomic<int> looks;
  };
  const auto progress = std::make_shared<Progress>();
  instrumented::on_step([progress](std::string_view step) {
    if (step == "checkpoint.awaits_another_thread") ++progress->looks;
    if (step != "checkpoint_step.before_order") return;
    progress->is_held = true;
    progress->may_go_on.wait(false);
  });
  const auto checkpoint = [&] { handle.checkpoint(Deadline(Deadline::forever)); };
  const platform::Nanos began = platform::now();
  std::vector<std::jthread> threads;
  threads.reserve(crowd);
  threads.emplace_back(checkpoint);
  EXPECT_TRUE(test::eventually([&] { return progress->is_held.load(); }));
  while (threads.size() < crowd) threads.emplace_back(checkpoint);
  platform::sleep_for(500 * platform::millisecond);
  const int looks = progress->looks;
  EXPECT_LT(looks, 30 * (platform::now() - began) / platform::millisecond + crowd * looks_to_learn_its_size);
  progress->may_go_on = true;
  progress->may_go_on.notify_all();
  threads.clear();
  instrumented::on_step(nullptr);
}

TEST(Worker, WakesFromAnySleep) {
  std::counting_semaphore<> steps(0);
  Worker worker(ErrorLog::none(), "test", [&] {
    steps.release();
    return Deadline::forever;
  });
  for (int round = 0; round < 100; ++round) {
    worker.wake();
    ASSERT_TRUE(steps.try_acquire_for(std::chrono::minutes(1)));
  }
}

// A close that has no time to finish must say so. Returns how many checkpoint steps it had begun, and lost to a rival.
int close_with_no_time() {
  const test::TempDir dir;
  std::optional<Handle> handle;
  const Region* region = nullptr;
  int lost_steps = 0;
  // A rival raises the fence: before the closer's root, and before any write of the background thread's.
  instrumented::on_step([&, closer = std::this_thread::get_id()](std::string_view step) {
    const bool closing = std::this_thread::get_id() == closer;
    if (step != (closing ? "checkpoint.before_reset" : "checkpoint_step.before_announce")) return;
    (*region)->checkpoint.sweep.fence.fetch_add(1);
    if (closing) ++lost_steps;
  });
  handle.emplace(dir.file(), Options{.timeout = {}, .log_bytes_max = 16 << 20, .geometry = Geometry::tiny()});
  region = &handle->log().region();
  const Deadline forever(Deadline::forever);
  for (PageId id = first_user_page; id < 200; ++id) {
    const Handle::LanePtr lane = handle->lane();
    const auto fill = [&](PageEditor& editor) {
      std::fill_n(editor.create(id), handle->body_bytes(), 'x');
      return true;
    };
    lane->committer().await_durable(order_edits(lane->committer(), fill, forever).value(), forever);
  }
  Handle::CloseFailure failure;
  handle->report_close_to(failure);
  handle.reset();
  instrumented::on_step(nullptr);
  const auto rethrow = [&] {
    if (failure.cause) std::rethrow_exception(failure.cause);
  };
  EXPECT_THROW(rethrow(), Error);
  return lost_steps;
}

// It begins none if the background thread was between two.
TEST(Sweep, ACloserWhoseTimeIsUpMayLoseItsLastCheckpointStep) {
  for (int closes = 1; close_with_no_time() == 0; ++closes) ASSERT_LT(closes, 100);
}

}  // namespace
}  // namespace wharf
