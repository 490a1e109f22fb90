// How long others wait for the holder of the commit turn.
#include <gtest/gtest.h>

#include <thread>

#include "handle/handle.h"
#include "support/child.h"
#include "support/temp_dir.h"
#include "txn/catch_up.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

class CommitTurn : public testing::Test {
 protected:
  static constexpr uint32_t other_slot = 100;

  // Takes the turn as if its holder had stopped, and returns how long that would have had to last.
  Nanos take_over() {
    Lease rival(handle_.log().region()->commit.turn, other_slot);
    const Nanos wait = rival.wait_left(Turn::patience);
    EXPECT_EQ(rival.try_take(0), Lease::Attempt::taken_over);
    rival.release();
    return wait;
  }

  test::TempDir directory_;
  Handle handle_{directory_.file(), {}};
  Handle::LanePtr lane_ = handle_.lane();
  const Deadline never_{Deadline::forever};
};

TEST_F(CommitTurn, ACommitThatIsPausedOftenAsItCatchesUpKeepsItThroughLongerPauses) {
  txn::CatchUp catch_up(never_);
  while (catch_up.fell_short(Deadline::forever)) continue;
  for (const Nanos wait_ms : {25, 51, 102, 204, 204}) {
    catch_up.pace(*lane_);
    EXPECT_EQ(take_over() / millisecond, wait_ms);
  }
}

TEST_F(CommitTurn, PausesInShortSlicesEarnNoPatience) {
  txn::CatchUp catch_up(never_);
  ASSERT_TRUE(catch_up.fell_short(Deadline::forever));
  for (int pause = 0; pause < 5; ++pause) {
    catch_up.pace(*lane_);
    EXPECT_LE(take_over(), 2 * millisecond);
  }
}

TEST_F(CommitTurn, AWaiterBehindALongSliceGivesUpWithoutWaitingForThePollInterval) {
  const std::jthread holder([&](const std::stop_token& stop) {
    Turn& turn = lane_->committer().turn();
    while (!stop.stop_requested()) turn.hold(platform::second, Turn::extensions_max, never_);
    turn.release();
  });
  Turn waiter(handle_.log().region(), other_slot);
  EXPECT_TRUE(test::eventually([&] {
    const Deadline poll(Deadline::poll_interval);
    const bool refused = caught([&] { waiter.take(0, Deadline(0)); }, Errc::busy).has_value();
    waiter.release();
    return refused && !poll.passed();
  }));
}

TEST_F(CommitTurn, AWaiterWithNoTimeLeftStillReplacesAStoppedHolder) {
  lane_->committer().turn().hold(platform::second, Turn::extensions_max, never_);
  Turn waiter(handle_.log().region(), other_slot);
  EXPECT_TRUE(waiter.take(0, Deadline(0)));
  waiter.release();
}

}  // namespace
}  // namespace wharf
