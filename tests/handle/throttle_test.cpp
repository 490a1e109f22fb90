#include <gtest/gtest.h>

#include <latch>

#include "checkpoint/load.h"
#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"
#include "wharf/diagnostics.h"

namespace wharf {
namespace {

// The log is nearly full, and stays so: its checkpoint is held up until the test ends.
class Throttling : public testing::Test {
 protected:
  Throttling() {
    instrumented::on_step([this](std::string_view step) {
      if (step == "checkpoint.before_write") ended_.wait();
      if (step == "commit.throttled") ++delays_;
    });
    handle_.emplace(dir_.file(), Options{.log_bytes_max = 16 << 20, .geometry = Geometry::tiny()});
    filler_.emplace(handle().lane());
    while (pace(current_load(handle().log())).delay == 0) commit(filler());
    delays_ = 0;
  }

  ~Throttling() override {
    ended_.count_down();
    filler_.reset();
    handle_.reset();
    instrumented::on_step(nullptr);
  }

  Handle& handle() { return handle_.value(); }
  Lane& filler() { return *filler_.value(); }

  void commit(Lane& lane) {
    const auto fill = [&](PageEditor& editor) {
      std::fill_n(editor.create(first_user_page), handle().body_bytes(), 'x');
      return true;
    };
    lane.committer().await_durable(order_edits(lane.committer(), fill, handle().deadline()).value(),
                                   handle().deadline());
  }

  int delays_ = 0;

 private:
  test::TempDir dir_;
  std::latch ended_{1};
  std::optional<Handle> handle_;
  std::optional<Handle::LanePtr> filler_;
};

// Otherwise short-lived handles would wait for a checkpoint that none of them stays to run.
TEST_F(Throttling, AFirstCommitIsNotDelayed) {
  const Handle::LanePtr newcomer = handle().lane();
  commit(*newcomer);
  EXPECT_EQ(delays_, 0);
  commit(*newcomer);
  EXPECT_EQ(delays_, 1);
}

TEST_F(Throttling, ADelayCountsAsAWaitForRoomInTheLog) {
  diag::Stopwatch& stopwatch = filler().committer().stopwatch();
  stopwatch.begin_attempt(platform::now());
  for (int commits = 0; commits < 20; ++commits) commit(filler());
  stopwatch.finish(1);
  EXPECT_GT(handle().diagnose().waits.phases.at(diag::index_of(diag::Phase::log_room)).time.count(), 0);
}

TEST_F(Throttling, ACommitIsDelayedOnceHoweverOftenItIsTried) {
  for (int tries = 0; tries < 5; ++tries) {
    EXPECT_FALSE(order_edits(
        filler().committer(), [](PageEditor& /*editor*/) { return false; }, handle().deadline()));
  }
  commit(filler());
  EXPECT_EQ(delays_, 1);
}

TEST_F(Throttling, AnInterruptionEndsTheDelay) {
  const std::function<bool()> always = [] { return true; };
  const auto nothing = [](PageEditor& /*editor*/) { return true; };
  try {
    order_edits(filler().committer(), nothing, Deadline(Deadline::forever, &always));
    ADD_FAILURE() << "it was not interrupted";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::interrupted);
  }
  EXPECT_EQ(delays_, 1);
}

}  // namespace
}  // namespace wharf
