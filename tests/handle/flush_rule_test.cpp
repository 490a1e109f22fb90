#include "log/flush_rule.h"

#include <gtest/gtest.h>

#include "log/traffic.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::millisecond;

TEST(FlushRule, ALoneWriterNeverWaitsForCompany) {
  EXPECT_FALSE(should_gather({.flush = millisecond, .ready = 1, .coming = 0, .back_in = 20 * microsecond}));
}

TEST(FlushRule, TwoHalvesThatTakeTurnsOnASlowDiskAreMerged) {
  const Gathering halves{.flush = millisecond, .ready = 24, .coming = 23, .back_in = 400 * microsecond};
  EXPECT_TRUE(should_gather(halves));
  Gathering on_a_quick_disk = halves;
  on_a_quick_disk.flush = 150 * microsecond;
  EXPECT_FALSE(should_gather(on_a_quick_disk));
}

TEST(FlushRule, ManyDoNotWaitForFew) {
  EXPECT_FALSE(should_gather({.flush = millisecond, .ready = 40, .coming = 2, .back_in = 100 * microsecond}));
}

TEST(FlushRule, AStoppedWriterCostsTheOthersOneFlushBetweenThem) {
  Gathering overdue{.flush = millisecond, .ready = 40, .away = 1, .coming = 1, .silence = 24 * microsecond};
  EXPECT_TRUE(should_go_on_gathering(overdue));
  overdue.silence = 25 * microsecond;
  EXPECT_FALSE(should_go_on_gathering(overdue));
}

TEST(FlushRule, GatheringEndsOnceAllAreBack) {
  EXPECT_FALSE(should_go_on_gathering({.flush = millisecond, .ready = 10, .back_in = 50 * microsecond}));
}

// The last flush had three more eager waiters than have come.
constexpr Gathering nearly_all_back{.flush = millisecond,
                                    .ready = 40,
                                    .away = 7,
                                    .coming = 3,
                                    .back_in = 50 * microsecond,
                                    .are_prompt = true,
                                    .since_resuming = 200 * microsecond};

TEST(FlushRule, NobodyWaitsForPromptWritersWhoHaveNotBegun) {
  Gathering now = nearly_all_back;
  EXPECT_FALSE(should_go_on_gathering(now));
  now.since_resuming = prompt_max - 1;
  EXPECT_TRUE(should_go_on_gathering(now)) << "one may be about to";
}

TEST(FlushRule, WritersWhoPauseBetweenTransactionsAreStillWaitedFor) {
  Gathering now = nearly_all_back;
  now.are_prompt = false;
  EXPECT_TRUE(should_go_on_gathering(now));
}

TEST(FlushRule, AWriterThatStopsInItsTransactionCostsTheOthersTwoFlushesBetweenThem) {
  Gathering now = nearly_all_back;
  now.working = 1;
  now.silence = 49 * microsecond;
  EXPECT_TRUE(should_go_on_gathering(now));
  now.silence = 50 * microsecond;
  EXPECT_FALSE(should_go_on_gathering(now));
}

TEST(FlushRule, ACrowdThatIsSlowToWakeIsStillWaitedFor) {
  Gathering now = nearly_all_back;
  now.asleep = 30;
  now.silence = 100 * microsecond;
  EXPECT_TRUE(should_go_on_gathering(now));
}

TEST(FlushRule, WritersAreCountedAsTheyComeBackAndForgottenIfTheyDoNot) {
  TrafficState state{};
  state.typical_ns.set(10 * millisecond);
  Traffic flusher(state), back(state), stopped(state), pausing(state);
  const auto flush = [&] {
    flusher.take_waiters();
    flusher.end_flush(10 * millisecond, 0);
  };
  const auto go_on = [](Traffic& writer, bool at_once) {
    const platform::Nanos before = platform::now();
    writer.leave();
    writer.note_transaction(at_once ? before : platform::now() + prompt_max);
  };
  for (Traffic* writer : {&back, &stopped, &pausing}) writer->arrive();
  flush();
  EXPECT_EQ(flusher.gathering().asleep, 3);
  go_on(back, true);
  go_on(stopped, true);
  go_on(pausing, false);
  EXPECT_EQ(flusher.gathering().asleep, 0);
  EXPECT_EQ(flusher.gathering().working, 2);
  back.arrive();
  EXPECT_EQ(flusher.gathering().working, 1);
  flush();
  EXPECT_EQ(flusher.gathering().working, 0);
}

TEST(FlushRule, NobodyIsExpectedOnceAWholeFlushHasPassed) {
  EXPECT_TRUE(is_expecting({.flush = millisecond, .away = 1, .idle = millisecond - 1}));
  EXPECT_FALSE(is_expecting({.flush = millisecond, .away = 1, .idle = millisecond}));
  EXPECT_FALSE(is_expecting({.flush = millisecond, .away = 0}));
}

TEST(FlushRule, OnlyALongWriteIsRehearsedAndOnlyJustBeforeItIsDue) {
  EXPECT_TRUE(should_rehearse({.ready = 42, .away = 5, .coming = 5, .back_in = 100 * microsecond}));
  EXPECT_FALSE(should_rehearse({.ready = 20, .away = 27, .coming = 27, .back_in = 100 * microsecond}));
  EXPECT_FALSE(should_rehearse({.ready = 5, .away = 5, .coming = 5, .back_in = 100 * microsecond}));
}

TEST(FlushRule, LoadIsHeavyOnlyIfWaitersAreManyAndShareFlushes) {
  for (const bool was_heavy : {false, true}) {
    EXPECT_TRUE(is_heavy(40 * microsecond, 150 * microsecond, was_heavy));
    EXPECT_FALSE(is_heavy(200 * microsecond, 5 * millisecond, was_heavy)) << "few, on a slow disk";
    EXPECT_FALSE(is_heavy(30 * microsecond, 30 * microsecond, was_heavy)) << "one, on a quick disk";
  }
  EXPECT_FALSE(is_heavy(90 * microsecond, millisecond, false));
  EXPECT_TRUE(is_heavy(90 * microsecond, millisecond, true));
}

TEST(FlushRule, AFewWritersWhoNeverPauseAreAHeavyLoadOnAQuickDisk) {
  EXPECT_TRUE(is_heavy_for_the_eager(175 * microsecond, 190 * microsecond));
  EXPECT_FALSE(is_heavy_for_the_eager(200 * microsecond, 150 * microsecond)) << "a lone one";
  EXPECT_FALSE(is_heavy_for_the_eager(550 * microsecond, millisecond)) << "two, on a slow disk";
}

TEST(FlushRule, WritersWithWorkQueuedAreNotKeptWaitingForACap) {
  EXPECT_TRUE(is_backlogged(1, 1));
  EXPECT_TRUE(is_backlogged(47, 44));
  EXPECT_FALSE(is_backlogged(24, 14));
}

TEST(FlushRule, AThriftyFlushThreadLeavesAnyNumberOfWritersFiftyThousandCommitsASecond) {
  for (const int64_t writers : {1, 3, 10, 47, 1000})
    EXPECT_LE(thrifty_spacing(writers, true) * 50'000, writers * platform::second) << writers;
  EXPECT_EQ(thrifty_spacing(47, true), thrifty_spacing(1000, true));
}

TEST(FlushRule, NobodyWaitsForMeasuresThatWereOverwritten) {
  constexpr uint64_t garbage = 0x59e8'6b1c'2f47'a3d6;
  TrafficState state{};
  for (Counter* counter :
       {&state.typical_ns, &state.heavy, &state.cap.spacing_ns, &state.ended_at, &state.waiters_when_back,
        &state.eager_when_back, &state.are_prompt, &state.prompt_begun, &state.resumed_when_all})
    counter->set(garbage);
  const Traffic traffic(state);
  EXPECT_EQ(traffic.typical_flush(), 0);
  EXPECT_EQ(traffic.time_to_next_capped_flush(), 0);
  EXPECT_FALSE(should_go_on_gathering(traffic.gathering()));
}

}  // namespace
}  // namespace wharf
