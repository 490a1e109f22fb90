// The shared memory that reports read, whose writers may stop anywhere.
#include "diag/state.h"

#include <random>

#include "diag/fixture.h"

namespace wharf::test {
namespace {

using platform::second;

TEST(Sealed, GivesAWholeValueOrNoneWhereverItsWriterStops) {
  using Cell = diag::Sealed<std::array<uint64_t, 4>>;
  const std::array<uint64_t, 4> old_value{1, 2, 3, 4}, new_value{5, 6, 7, 8};
  constexpr int words = sizeof(Cell) / 8, all = (1 << words) - 1;
  for (int written = 0; written <= all; ++written) {
    Cell cell{}, whole{};
    cell.store(old_value);
    whole.store(new_value);
    for (ptrdiff_t word = 0; word < words; ++word) {
      if ((written >> word & 1) != 0)
        std::copy_n(bytes_of(whole).begin() + word * 8, 8, mutable_bytes_of(cell).begin() + word * 8);
    }
    EXPECT_EQ(cell.load(), written == 0     ? old_value
                           : written == all ? std::optional(new_value)
                                            : std::nullopt);
  }
}

TEST(Tally, FindsTodaysHeavyNameAmongManyLightOnesAndYesterdaysHeavyOnes) {
  const auto tally = std::make_unique<diag::Tally<diag::WriterNote, 64>>();
  const auto name = [](uint64_t number) { return diag::tally_name(bytes_of(number), 0); };
  for (uint64_t old = 1; old <= 1000; ++old) tally->add(name(old), 1'000'000, second);
  diag::HostTime now = 100 * second;
  for (uint64_t step = 0; step < 100'000; ++step)
    tally->add(name(step % 50 == 0 ? 0 : 2000 + step), 1, now += 997);
  ASSERT_NE(tally->find(name(0)), nullptr);
  EXPECT_GE(tally->find(name(0))->recent_weight.get(now), 1900);
  EXPECT_LE(tally->find(name(0))->recent_weight.get(now + 10 * second), 2000);
  EXPECT_EQ(tally->find(name(0))->recent_weight.get(now + 20 * second), 0);
}

TEST(WaitState, RecentWaitsAreThoseOfTwoPeriods) {
  const auto waits = std::make_unique<diag::WaitState>();
  for (const int period : {1, 2, 3, 5}) waits->add(period, {1000}, 1 << period, 10 * second * period);
  EXPECT_EQ(waits->total().counts[0], 2 + 4 + 8 + 32);
  EXPECT_EQ(waits->recent(55 * second).counts[0], 32);
  waits->add(0, {1000}, 64, 60 * second);
  EXPECT_EQ(waits->recent(65 * second).counts[0], 32 + 64);
  EXPECT_EQ(waits->recent(75 * second).microseconds[0], 64);
  EXPECT_EQ(waits->recent(85 * second).counts[0], 0);
}

TEST(FlushTimes, TellWhenAPositionFirstBecameDurable) {
  diag::FlushTimes flushes{};
  for (int64_t flush = 1; flush <= 100; ++flush) flushes.note(10 * flush, 1000 * flush);
  EXPECT_EQ(flushes.time_since(975, 100'500), 2500);
  EXPECT_EQ(flushes.time_since(1001, 100'500), 0);
}

TEST_F(Diagnostics, GarbageInTheirMemoryHarmsNeitherCommitsNorReports) {
  auto* const words = reinterpret_cast<platform::Counter*>(&recorder_of(db()).state());
  std::mt19937_64 random(1);
  for (int round = 0; round < 40; ++round) {
    for (size_t word = 0; word < (offsetof(diag::State, slots) + 16 * sizeof(diag::SlotNotes)) / 8; ++word) {
      if (random() % 40 <= static_cast<uint64_t>(round))
        words[word].set(random() >> (round % 2 * (random() % 64)));
    }
    EXPECT_EQ(diagnose(db()).handles.size(), 1);
    conflict_over("key", db());
    recorder_of(db()).record("test.garbage", "");
    EXPECT_EQ(db().stats().conflicts, round + 1);
  }
}

}  // namespace
}  // namespace wharf::test
