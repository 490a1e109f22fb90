// Processes that stop while they fill the log with zeros.
#include "operations/fixture.h"
#include "support/handle_of.h"

namespace wharf::test {
namespace {

// The parameter is the step at which one stops.
class StoppedZeroer : public testing::TestWithParam<const char*> {
 protected:
  StoppedZeroer() { options_.geometry.checkpoint_bytes = 64 << 20; }

  Database open() const { return Database::open(dir_.file(), options_); }

  // It stops the first time that it zeroes a segment, or the second time, when that segment is in use. Once it has woken
  // and finished that step, it dies.
  std::unique_ptr<Child> stopped_zeroer(int times) const {
    auto child = std::make_unique<Child>([&] {
      std::atomic<int> left = times;
      instrumented::on_step([&](std::string_view step) {
        if (step == GetParam() && --left == 0) raise(SIGSTOP);
        if (step == "segments.filled" && left <= 0) raise(SIGKILL);
      });
      const Database database = open();
      for (uint64_t turn = 0;; ++turn) put_rows(database, "own", {{"k", patterned(900, turn)}});
    });
    EXPECT_TRUE(child->stops());
    return child;
  }

  // Others commit more than a segment holds. Then the zeroer gets `signal`, and they crash.
  void expect_no_loss(int times, int signal) const {
    const std::unique_ptr<Child> zeroer = stopped_zeroer(times);
    if (signal == SIGKILL) zeroer->signal(signal);
    const Rows rows = numbered_rows(100, 900);
    Child other([&] {
      const Database database = open();
      for (const auto& row : rows) put_rows(database, "t", {row});
      raise(SIGKILL);
    });
    ASSERT_TRUE(other.is_killed());
    zeroer->signal(signal);
    ASSERT_TRUE(zeroer->is_killed());
    EXPECT_TRUE(contents_of(dir_.file(), options_).at("t") == rows);
  }

  TempDir dir_;
  Options options_{.geometry = Geometry::tiny()};
};

TEST_P(StoppedZeroer, OfAFreeSegmentHoldsUpNobodyAndErasesNothingOnWaking) {
  expect_no_loss(1, SIGCONT);
}

TEST_P(StoppedZeroer, OfASegmentInUseHoldsUpNobodyAndErasesNothingOnWaking) {
  expect_no_loss(2, SIGCONT);
}

TEST_P(StoppedZeroer, ThatDiesHoldsUpNobody) {
  expect_no_loss(2, SIGKILL);
}

INSTANTIATE_TEST_SUITE_P(Steps, StoppedZeroer,
                         testing::Values("segments.before_fill", "segments.before_sync", "segments.filled"));

// Commits move the log on during the checkpoint. Its segment is then made to look as if another thread had yet to zero
// it, and the process ends before any does.
TEST(SlowZeroer, LeavesACheckpointThatWaitsForItShowingProgress) {
  const TempDir dir;
  Options options{.geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = 64 << 20;
  Child checkpointer([&] {
    Database database = Database::open(dir.file(), options);
    put_rows(database, "t", {{"k", "v"}});
    Handle& handle = handle_of(database);
    const Region& region = handle.log().region();
    Rows rows = numbered_rows(100, 900);
    instrumented::on_step([&](std::string_view step) {
      thread_local std::optional<uint64_t> turn;
      if (step == "checkpoint.before_write") {
        for (const auto& row : std::exchange(rows, {})) put_rows(database, "t", {row});
      } else if (step == "checkpoint.before_reset") {
        Block& block =
            region->segments.blocks[handle.log().segments().find(generation_of(handle.durable())).value()];
        while (
            !block.keeper.compare_exchange({block.keeper.load().key, 0}, {UINT32_MAX, region.incarnation()}))
          continue;
        block.zeroed.store(0);
        turn = 0;
      } else if (step == "segments.waits_for_zeros" && turn) {
        const uint64_t before = std::exchange(*turn, region->checkpoint.turn.load());
        if (before != 0) _exit(*turn == before ? 1 : 0);
      }
    });
    database.checkpoint();
    _exit(2);
  });
  EXPECT_TRUE(checkpointer.succeeds());
}

}  // namespace
}  // namespace wharf::test
