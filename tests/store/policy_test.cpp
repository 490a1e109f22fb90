// The controller and the merge policy, which are pure functions.
#include <gtest/gtest.h>

#include "checkpoint/merge_policy.h"
#include "checkpoint/pace.h"

namespace wharf::test {
namespace {

constexpr uint64_t mib = 1 << 20;
constexpr uint64_t cap = 480 * mib;
constexpr uint64_t window = 128 * mib;

Load sweeping(uint64_t ahead, double swept, uint64_t record_bytes = 500) {
  return {.cap = cap,
          .window = window,
          .backlog = window + ahead,
          .in_sweep = window,
          .swept = swept,
          .record_bytes = record_bytes};
}

TEST(Pace, ASweepIsDueOnlyAtAWindowOrWhenAwaited) {
  EXPECT_FALSE(pace({.cap = cap, .window = window, .backlog = window - 1}).due);
  EXPECT_FALSE(pace({.cap = cap, .window = window, .backlog = window - 1}).write);
  EXPECT_TRUE(pace({.cap = cap, .window = window, .backlog = window}).write);
  EXPECT_TRUE(pace({.cap = cap, .window = window, .backlog = 1, .awaited = true}).write);
}

TEST(Pace, ASweepThatKeepsPaceDelaysNobodyAndOneThatIsAheadRests) {
  for (uint64_t percent = 0; percent <= 100; ++percent) {
    const uint64_t ahead = window * 3 / 4 * percent / 100;
    const double swept = static_cast<double>(percent) / 100;
    EXPECT_EQ(pace(sweeping(ahead, swept)).delay, 0);
    EXPECT_TRUE(pace(sweeping(ahead, swept - 0.01)).write);
    EXPECT_FALSE(pace(sweeping(ahead, 1.5 * swept + 0.01)).write);
  }
}

// The log grows steadily, and the disk is as quick as the sweep asks for. All of the sweep's `bytes` belong to the
// twentieth of its pages from `dear_from` on. Returns the most that it writes while the log grows by 1 MiB.
uint64_t longest_burst(uint64_t bytes, double dear_from) {
  constexpr uint64_t image_bytes = 256 << 10;
  Load load = sweeping(0, 0);
  uint64_t longest = 0;
  for (uint64_t burst = 0; load.swept < 1; load.backlog += 4096) {
    if (load.backlog % mib == 0) burst = 0;
    const Pacing pacing = pace(load);
    EXPECT_EQ(pacing.delay, 0);
    if (!pacing.write) continue;
    if (load.swept < dear_from || load.swept >= dear_from + 0.05) {
      load.swept += 0.001;
      continue;
    }
    load.last_write = {pacing.share_due, image_bytes};
    load.swept += 0.05 * image_bytes / static_cast<double>(bytes);
    longest = std::max(longest, burst += image_bytes);
  }
  EXPECT_LT(load.backlog, window * 9 / 4);
  return longest;
}

TEST(Pace, ASweepsDearPagesAreWrittenEvenlyAndDelayNobody) {
  for (const double dear_from : {0.0, 0.5, 0.95}) {
    EXPECT_LE(longest_burst(40 * mib, dear_from), 5 * mib) << dear_from;
    EXPECT_LE(longest_burst(400 * mib, dear_from), 40 * mib) << dear_from;
  }
}

TEST(Pace, ASweepEndsThoughCommitsHaveStopped) {
  Load load = sweeping(0, 0.99);
  load.sweep_age = 20 * platform::second;
  EXPECT_TRUE(pace(load).write);
}

TEST(Pace, ASlightDelayIsNoOverloadButAFullLogIs) {
  uint64_t ahead = 0;
  while (pace(sweeping(ahead, 0)).delay < platform::millisecond) ahead += mib;
  EXPECT_FALSE(is_overloaded(pace(sweeping(ahead, 0))));
  EXPECT_TRUE(is_overloaded(pace(sweeping(cap - window, 0))));
}

TEST(Pace, FallingBehindNeverShortensADelayOrLengthensPatience) {
  for (const double swept : {0.0, 0.3, 1.0}) {
    Pacing last = pace(sweeping(0, swept));
    for (uint64_t ahead = 0; ahead <= cap; ahead += mib) {
      const Pacing next = pace(sweeping(ahead, swept));
      EXPECT_GE(next.delay, last.delay);
      EXPECT_LE(next.patience, last.patience);
      EXPECT_TRUE(next.delay == 0 || next.write);
      EXPECT_GE(pace(sweeping(ahead, swept, mib)).delay, next.delay);
      EXPECT_LE(pace(sweeping(ahead, swept, mib)).delay, 100 * platform::millisecond);
      last = next;
    }
    EXPECT_GT(last.delay, 0);
  }
}

TEST(Pace, CommitsAreDelayedInFullBeforeTheLogIsFullHoweverLongTheSweep) {
  for (uint64_t in_sweep = window; in_sweep < cap; in_sweep += mib) {
    const Load load{.cap = cap, .window = window, .backlog = cap, .in_sweep = in_sweep, .swept = 1};
    EXPECT_EQ(pace(load).delay, 100 * platform::millisecond) << in_sweep;
  }
}

// 48 writers, whose commits take 1 ms and the delay. Returns the highest backlog of an hour.
uint64_t peak_backlog(double log_bytes_swept_per_second) {
  constexpr double tick_seconds = 0.001;
  Load load{.cap = cap, .window = window, .record_bytes = 500};
  uint64_t peak = 0;
  for (int tick = 0; tick < 3'600'000; ++tick) {
    const Pacing pacing = pace(load);
    const double commit_seconds = 0.001 + static_cast<double>(pacing.delay) / platform::second;
    load.backlog += static_cast<uint64_t>(48 * 500 * tick_seconds / commit_seconds);
    peak = std::max(peak, load.backlog);
    load.sweep_age = load.in_sweep == 0 ? 0 : load.sweep_age + platform::millisecond;
    if (!pacing.write) continue;
    if (load.in_sweep == 0) load.in_sweep = load.backlog;
    load.swept += log_bytes_swept_per_second * tick_seconds / static_cast<double>(load.in_sweep);
    if (load.swept < 1) continue;
    load.backlog -= std::exchange(load.in_sweep, 0);
    load.swept = 0;
  }
  return peak;
}

// The longest delay leaves those writers 0.24 MB/s. On a disk slower still they reach the cap, and wait
// there.
TEST(Pace, TheBacklogSettlesBelowTheCapOnFastDisksAndSlow) {
  for (const double speed : {5e5, 1e6, 3e6, 6e6, 12e6, 24e6, 1e8, 1e9})
    EXPECT_LT(peak_backlog(speed), cap) << speed;
  EXPECT_LT(peak_backlog(1e9), 2 * window);
}

TEST(MergePolicy, UnusedLevelsAreFilledFirstAndACrowdedZoneIsMergedWhole) {
  std::array<uint32_t, level_count> credits{};
  EXPECT_EQ(choose_level({.rewrite_cost = 1600}, credits, 0), 0);
  EXPECT_EQ(choose_level({{90, 10, 0}, 1600}, credits, 0), 2);
  EXPECT_EQ(choose_level({{90, 11, 0}, 1600}, credits, 0), 0);
}

TEST(MergePolicy, AZoneIsCrowdedAsSoonAsThisSweepWouldMakeItSo) {
  const ZoneSizes zone{{50, 10, 0}, 1600, 10};
  EXPECT_FALSE(is_crowded(zone, 4));
  EXPECT_TRUE(is_crowded(zone, 5));
}

TEST(MergePolicy, WithLessEffortBundlesTakeALargerShare) {
  std::array<uint32_t, level_count> credits{};
  EXPECT_EQ(choose_level({{390, 10, 0}, 1600}, credits, 0, Effort::brisk), 0);
  EXPECT_EQ(choose_level({{390, 10, 0}, 1600}, credits, 0, Effort::hurried), 2);
  EXPECT_EQ(choose_level({{390, 10, 0, 1}, 1600}, credits, 0, Effort::hurried), 0);
  EXPECT_EQ(choose_level({{790, 10, 0}, 1600}, credits, 0, Effort::least), level_count - 1);
  EXPECT_FALSE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 400}, 0, true, Effort::hurried));
  EXPECT_TRUE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 401}, 0, true, Effort::hurried));
}

// Merging everything each time would copy each byte 500 times on average. With three runs, the best that any
// policy can do is 12.17, even if it knows the number of sweeps.
TEST(MergePolicy, AThousandSweepsCopyEachByteFewTimes) {
  constexpr uint64_t sweeps = 1000;
  constexpr uint64_t sweep_bytes = 10'000;
  ZoneSizes zone{.rewrite_cost = uint64_t{1} << 40};
  std::array<uint32_t, level_count> credits{};
  uint64_t written = 0;
  for (uint64_t sweep = 0; sweep < sweeps; ++sweep) {
    const uint32_t level = choose_level(zone, credits, scramble(sweep));
    uint64_t run = sweep_bytes;
    for (uint32_t newer = level; newer < run_count; ++newer)
      run += std::exchange(zone.run_bytes.at(newer), 0);
    written += zone.run_bytes.at(level) = run;
  }
  EXPECT_LT(written, 12.5 * sweeps * sweep_bytes);
}

TEST(MergePolicy, AGroupIsRewrittenOnceItsBundlesCostEnough) {
  EXPECT_TRUE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 1600}, 2, false));
  EXPECT_FALSE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 1599, .spent_bytes = 3200}, 2, false));
  EXPECT_TRUE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 101}, 2, true));
  EXPECT_FALSE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 101}, 0, false));
  EXPECT_TRUE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 1, .spent_bytes = 3200}, 0, false));
  EXPECT_FALSE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 0, .spent_bytes = 32000}, 0, true));
  EXPECT_TRUE(should_rewrite({.rewrite_cost = 3200, .bundle_bytes = 300, .longest_bytes = 201}, 2, false));
}

}  // namespace
}  // namespace wharf::test
