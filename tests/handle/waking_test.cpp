// Every sleep has a timeout and rechecks, so elsewhere a lost wake-up only costs time. Here it fails a test.
#include <gtest/gtest.h>

#include <fstream>

#include "checkpoint/load.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

bool is_asleep(pid_t process) {
  std::string status;
  std::getline(std::ifstream("/proc/" + std::to_string(process) + "/stat"), status);
  return status.find(") S ") != std::string::npos;
}

class Waking : public testing::Test {
 protected:
  Handle open(const Options& options = {}) const { return {dir_.file(), options}; }

  LogPosition order(Lane& lane, Handle& handle) {
    const auto fill = [&](PageEditor& editor) {
      std::fill_n(editor.create(first_user_page), handle.body_bytes(), ++filler_);
      return true;
    };
    return order_edits(lane.committer(), fill, handle.deadline()).value();
  }

  void commit(Handle& handle) {
    const Handle::LanePtr lane = handle.lane();
    lane->committer().await_durable(order(*lane, handle), handle.deadline());
  }

 private:
  test::TempDir dir_;
  uint8_t filler_ = 0;
};

class Flush : public Waking, public testing::WithParamInterface<bool> {};

// One that leaves commits for the next wakes only some of the sleepers.
TEST_P(Flush, WakesAWatcherInAnotherProcess) {
  const bool is_last = GetParam();
  test::Child committer([&] {
    std::function<void()> while_flushing;
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.before_sync" && while_flushing) std::exchange(while_flushing, {})();
    });
    Handle handle = open();
    commit(handle);
    raise(SIGSTOP);
    if (!is_last) while_flushing = [&] { order(*handle.lane(), handle); };
    commit(handle);
    _exit((handle.durable() == handle.ordered()) == is_last ? 0 : 1);
  });
  ASSERT_TRUE(committer.stops());
  const test::Shared<std::atomic<bool>> watching;
  test::Child watcher([&] {
    Handle handle = open();
    const LogPosition seen = handle.durable();
    *watching = true;
    while (handle.durable() == seen) handle.await_commit_after(seen, 3600 * platform::second);
    _exit(0);
  });
  ASSERT_TRUE(test::eventually([&] { return *watching && is_asleep(watcher.id()); }));
  committer.resume();
  EXPECT_TRUE(committer.succeeds());
  EXPECT_TRUE(watcher.succeeds());
}

INSTANTIATE_TEST_SUITE_P(LastOrNot, Flush, testing::Bool());

// Left alone, the background thread looks for work once a second: too seldom for this many checkpoints.
TEST_F(Waking, ACommitWakesTheBackgroundThreadWhenACheckpointIsDue) {
  Handle handle = open({.geometry = Geometry::tiny()});
  const Log& log = handle.log();
  int64_t rounds_left = 3 * test::patience.count();
  LogPosition passed{};
  EXPECT_TRUE(test::eventually([&] {
    const LogPosition horizon = log.reset().horizon_position();
    if (horizon <= passed) return false;
    passed = horizon;
    while (log.reset().horizon_position() == horizon && !pace(current_load(log)).due) commit(handle);
    commit(handle);
    return --rounds_left == 0;
  }));
}

}  // namespace
}  // namespace wharf
