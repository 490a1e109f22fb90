#include "gateway/long_waits.h"
#include "gateway/tally.h"
#include "tests/fixture.h"

namespace bench::gateway {
namespace {

TEST(Zipf, DrawsEachRankAsOftenAsTheLawSays) {
  constexpr uint64_t rows = 1000;
  constexpr int draws = 500'000;
  const Zipf zipf(rows);
  Random random = stream_for(1);
  std::vector<int> counts(rows);
  for (int draw = 0; draw < draws; ++draw) ++counts.at(zipf.draw(random));
  double total_weight = 0;
  for (uint64_t rank = 1; rank <= rows; ++rank) total_weight += std::pow(rank, -Zipf::exponent);
  for (uint64_t rank = 1; rank <= rows; ++rank) {
    const double expected = draws * std::pow(rank, -Zipf::exponent) / total_weight;
    ASSERT_NEAR(counts[zipf.row_of_rank(rank - 1)], expected, 5 * std::sqrt(expected)) << "rank " << rank;
  }
}

TEST(Histogram, QuantilesAreCloseAndNeverTooLow) {
  Histogram histogram;
  for (uint64_t step = 1; step <= 100'000; ++step) histogram.record(step * 1000);
  for (const double quantile : {0.001, 0.5, 0.99, 0.999}) {
    EXPECT_GE(histogram.quantile_ns(quantile), quantile * 1e8);
    EXPECT_LE(histogram.quantile_ns(quantile), quantile * 1e8 * 1.016);
  }
  EXPECT_EQ(histogram.quantile_ns(1), 100'000'000);
}

TEST(Roles, FortyEightProcessesHaveTheWorkloadsShares) {
  const std::vector<Role> roles = standard_roles(48, true);
  EXPECT_EQ(std::ranges::count(roles, Role::scanner), 29);
  EXPECT_EQ(std::ranges::count(roles, Role::billing), 11);
  EXPECT_EQ(std::ranges::count(roles, Role::customs), 7);
  EXPECT_EQ(std::ranges::count(roles, Role::report), 1);
}

// One writer that served nothing, in ten seconds of 1,000 arrivals a second.
class StalledWriter : public testing::Test {
 protected:
  StalledWriter() { board_.start_ns = second_ns; }

  static Settings make_settings() {
    Settings settings;
    settings.rate = 1000;
    settings.seconds = 10;
    return settings;
  }
  Json tally() const { return tally_writers(board_); }

  Settings settings_ = make_settings();
  Board board_{settings_, {Role::scanner}, 1};
};

TEST_F(StalledWriter, UnservedArrivalsCountWithTheWaitTheyReached) {
  const Json figures = tally();
  EXPECT_NEAR(figures["unserved"], 10'000, 400);
  EXPECT_NEAR(figures["p50_ms"], 5000, 300);
  EXPECT_NEAR(figures["max_ms"], 10'000, 20);
  EXPECT_EQ(figures["rate_holds"], false);
}

TEST_F(StalledWriter, EachSurgeHasItsOwnRateForItsOwnTime) {
  settings_.surges_at = {1, 6};
  settings_.surge_seconds = 2;
  settings_.surge_rate = 5000;
  EXPECT_NEAR(tally()["offered"], 6 * 1000 + 4 * 5000, 600);
}

TEST_F(StalledWriter, EveryWaitForOneSlowSyncIsBlamedOnItFromTheFirst) {
  LongWaits waits(board_, board_.slots[0]);
  board_.start_ns = now_ns();
  for (uint64_t due_ns = 0; due_ns < second_ns; due_ns += 100 * millisecond_ns) {
    board_.syncs.record(due_ns, due_ns + 50 * millisecond_ns);
    waits.note(board_.start_ns + due_ns, board_.start_ns + due_ns + 60 * millisecond_ns);
  }
  EXPECT_EQ(tally_long_waits(board_), (Json{{"sync", {{"count", 10}, {"max_ms", 60}}}}));
}

TEST_F(StalledWriter, AnAbsenceDropsWhatFallsInItAndLeavesOutOnlyWhatCameBefore) {
  board_.slots[0].absences.begin(board_.start_ns + 2 * second_ns);
  board_.slots[0].absences.end(board_.start_ns + 7 * second_ns);
  const Json figures = tally();
  EXPECT_NEAR(figures["left_out"], 2000, 200);
  EXPECT_NEAR(figures["dropped"], 5000, 300);
  EXPECT_NEAR(figures["max_ms"], 3000, 20);
}

}  // namespace
}  // namespace bench::gateway
