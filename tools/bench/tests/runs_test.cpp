// Every benchmark, run for a moment on the real engine.
#include <fstream>

#include "gateway/record.h"
#include "harness/syncs.h"
#include "measures/measures.h"
#include "shapes/shapes.h"
#include "tests/fixture.h"

namespace bench {
namespace {

using Runs = test::SmallGateway;

TEST_F(Runs, TheSameDataTakesRunAfterRunWithFaults) {
  settings_.faults = true;
  settings_.seconds = 2;
  const Json first = run_correctly();
  EXPECT_GE(first["faults"]["kill"], 1);
  settings_.record = temp_.file("record");
  settings_.deferred = 4;
  const Json second = run_correctly();
  EXPECT_GE(second["events_checked"], first["events_checked"]);
  EXPECT_EQ(gateway::check_record(settings_)["events_checked"], second["events_checked"]);
}

TEST_F(Runs, AHeldSnapshotIsCheckedAndARowMayCoverSeveralSeconds) {
  settings_.hold_snapshot = true;
  settings_.seconds = 4.5;
  settings_.report_rate = 10'000;
  settings_.report_seconds = 0;
  settings_.row_seconds = 2;
  settings_.timeline = temp_.file("timeline.csv");
  EXPECT_GT(run_correctly()["samples_checked"], 0);
  std::ifstream timeline(settings_.timeline);
  EXPECT_EQ(std::count(std::istreambuf_iterator(timeline), {}, '\n'), 3);
}

TEST_F(Runs, BatchesGiveRightAnswersUnderFaults) {
  settings_.faults = true;
  settings_.rate = 0;
  settings_.seconds = 1.2;
  settings_.deferred = 8;
  settings_.batch = 4;
  EXPECT_GT(run_correctly()["events_checked"], 0);
}

// The first commits wait for many syncs, so no one sync is blamed. The run must outlast the queue that they leave.
TEST_F(Runs, ASlowDiskRaisesTheFloorAndGetsTheBlame) {
  settings_.rate = 20;
  settings_.seconds = 4;
  slow_syncs_to(50 * millisecond_ns);
  const Json figures = gateway::run_gateway(settings_);
  slow_syncs_to(0);
  EXPECT_LE(figures["ideal_per_s"], 5 * 20);
  EXPECT_TRUE(figures["floor_p50_ms"].is_null() || figures["floor_p50_ms"] >= 50) << figures;
  EXPECT_TRUE(figures["long_waits"].contains("sync")) << figures;
}

TEST_F(Runs, EveryEngineInTheBuildGivesRightAnswers) {
  for (const auto& [engine, version] : available_engines()) {
    if (engine == "postgres") continue;  // which needs a server
    settings_.store.engine = engine;
    settings_.directory = temp_.file(engine);
    EXPECT_EQ(run_correctly()["containers_checked"], 4000) << engine;
  }
}

TEST_F(Runs, EveryStyleOfSqlOnRowsGivesRightAnswersUnderFaults) {
  settings_.store.engine = "wharf-sql";
  if (std::ranges::count(available_engines(), "wharf-sql", &std::pair<std::string, std::string>::first) == 0)
    GTEST_SKIP() << "this build has no source of SQLite";
  settings_.faults = true;
  settings_.seconds = 1.1;
  for (const std::set<std::string>& tuning :
       {std::set<std::string>{"orm"}, {"immediate", "rowids"}, {"many"}, {"many", "orm", "rowids"}}) {
    settings_.store.tuning = tuning;
    settings_.directory = temp_.file(tuning.contains("rowids") ? "rowids" : "keys");
    EXPECT_EQ(run_correctly()["containers_checked"], 4000);
  }
}

TEST_F(Runs, AHalfFinishedLoadIsStartedAgain) {
  std::filesystem::create_directory(settings_.directory);
  std::ofstream(settings_.directory / "gateway.json") << R"({"loaded": false})";
  std::ofstream(settings_.directory / "gateway.db") << "the start of a load";
  run_correctly();
}

TEST_F(Runs, ADirectoryOfOtherFilesOrAnotherScaleIsRefused) {
  run_correctly();
  settings_.gb *= 2;
  EXPECT_THROW(gateway::run_gateway(settings_), std::runtime_error);
  settings_.directory = temp_.path();
  EXPECT_THROW(gateway::run_gateway(settings_), std::runtime_error);
}

TEST_F(Runs, SingleOperationsAreMeasured) {
  settings_.seconds = 0.2;
  EXPECT_EQ(measure_point_reads(settings_, {.readers = 2})["readers"], 2);
  EXPECT_GT(measure_scans(settings_)["backward_rows_per_s"], 0);
  EXPECT_GT(measure_single_writer(settings_)["commits_per_s"], 0);
  EXPECT_GT(measure_open_commit_close(settings_)["commits"], 0);
}

TEST_F(Runs, OtherShapesEndWithWhatWasCommitted) {
  settings_.seconds = 0.1;
  EXPECT_EQ(shapes::measure_load(settings_, 200, true)["rows"], 4630);
  EXPECT_EQ(shapes::measure_load(settings_, 500'000, false)["rows"], 2);
  EXPECT_EQ(shapes::measure_turnover(settings_, 3)["live_mb"], 1.0001);
  for (auto [name, shape] : shapes::named_shapes()) {
    shape.tables = std::min<size_t>(shape.tables, 20);
    EXPECT_GT(shapes::measure_shape(settings_, shape)["live_mb"], 0) << name;
  }
}

TEST_F(Runs, WorkersAreStoppedAndKilledAtTheNamedSteps) {
  const Json figures = play(
      {"stopped-at-step@0.3:commit.before_order,flush.before_sync", "killed-at-step@0:commit.after_order"});
  EXPECT_EQ(figures["faults"], Json({{"commit.after_order", 1},
                                     {"commit.before_order", 1},
                                     {"flush.before_sync", 1},
                                     {"kill", 1},
                                     {"resume", 2}}));
  EXPECT_GE(figures["situations"][0]["steps"][1]["meanwhile"]["gap_ms"], 0);
}

TEST_F(Runs, AStepThatNeverComesFailsTheRun) {
  settings_.situations = {"killed-at-step@0:no.such_step"};
  settings_.seconds = 2;
  EXPECT_EQ(gateway::run_gateway(settings_)["failure"], "killed-at-step: no worker reached no.such_step");
}

TEST_F(Runs, AFailedCommandFailsTheRunButNotTheSituationsAfterIt) {
  settings_.situations = {"command@0:echo trouble; exit 3", "command@0:echo fine"};
  settings_.seconds = 200;
  const Json figures = gateway::run_gateway(settings_);
  EXPECT_EQ(figures["failure"], "command: exit status 3: trouble\n");
  EXPECT_EQ(figures["situations"][1]["output"], "fine\n");
}

TEST_F(Runs, ThePeriodsOfARunAddUpToIt) {
  const Json figures = play({"slow-code@0.2", "command@0.2:true"});
  double commits = 0;
  for (const char* period : {"/0/before", "/0/during", "/1/before", "/1/during", "/1/after"}) {
    const Json& part = figures["situations"][Json::json_pointer(period)];
    commits += part["commits_per_s"].get<double>() * part["seconds"].get<double>();
  }
  EXPECT_NEAR(commits, figures["committed"], 3);
}

TEST_F(Runs, AWatcherIsWokenByEachChange) {
  EXPECT_GT(play({"watchers@2:3"})["situations"][0]["changes"], 0);
}

// Those that need no privilege, and nothing to happen within a set time.
class Situations : public test::SmallGateway, public testing::WithParamInterface<std::string> {};

TEST_P(Situations, LeaveEveryAnswerRight) {
  EXPECT_EQ(play({GetParam() + "@0.5"})["situations"][0]["name"], GetParam());
}

INSTANTIATE_TEST_SUITE_P(, Situations,
                         testing::Values("half-stopped", "held-snapshot", "held-snapshot-killed", "hot-key",
                                         "slow-code", "many-keys", "reads", "open-commit-close", "feed"));

}  // namespace
}  // namespace bench
