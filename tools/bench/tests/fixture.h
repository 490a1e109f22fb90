#pragma once

#include <gmock/gmock.h>

#include "gateway/run.h"
#include "support/temp_dir.h"

namespace bench::test {

// Settings for a gateway that is loaded and run in a moment.
class SmallGateway : public testing::Test {
 protected:
  SmallGateway() {
    settings_.directory = temp_.file("data");
    settings_.gb = 0.001;
    settings_.processes = 6;
    settings_.rate = 500;
    settings_.seconds = 0.3;
    settings_.report_seconds = 0.1;
    settings_.pause_seconds = 0.1;
  }

  Json run_correctly() {
    Json figures = gateway::run_gateway(settings_);
    EXPECT_EQ(figures["correct"], true) << figures;
    return figures;
  }

  Json play(std::vector<std::string> situations) {
    settings_.situations = std::move(situations);
    settings_.seconds = 200;  // only a limit
    return run_correctly();
  }

  wharf::test::TempDir temp_;
  gateway::Settings settings_;
};

}  // namespace bench::test
