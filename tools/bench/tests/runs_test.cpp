// Every benchmark, run for a moment on the real engine.
#include <fstream>

#include "gateway/record.h"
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

TEST_F(Runs, EveryEngineInTheBuildGivesRightAnswers) {
  for (const auto& [engine, version] : available_engines()) {
    settings_.store.engine = engine;
    settings_.directory = temp_.file(engine);
    EXPECT_EQ(run_correctly()["containers_checked"], 4000) << engine;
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
  EXPECT_GT(measure_single_writer(settings_)["commit_to_sync_ratio"], 0);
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

TEST_F(Runs, AWorkerIsKilledAtTheNamedStep) {
  settings_.situation = "killed-at-step";
  settings_.step = "commit.before_order";
  settings_.situation_at = 0;
  settings_.seconds = 2;
  EXPECT_EQ(run_correctly()["faults"], Json({{"commit.before_order", 1}, {"kill", 1}}));
}

// Those that need no privilege, and nothing to happen within a set time.
class Situations : public test::SmallGateway, public testing::WithParamInterface<std::string> {};

TEST_P(Situations, LeaveEveryAnswerRight) {
  settings_.situation = GetParam();
  settings_.situation_at = 0.1;
  settings_.situation_seconds = 0.5;
  settings_.seconds = 1;
  EXPECT_EQ(run_correctly()["situation"]["name"], GetParam());
}

INSTANTIATE_TEST_SUITE_P(, Situations,
                         testing::Values("half-stopped", "held-snapshot", "hot-key", "slow-code", "many-keys",
                                         "reads", "open-commit-close"));

}  // namespace
}  // namespace bench
