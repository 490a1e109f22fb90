#pragma once

#include <string>
#include <vector>

#include "harness/settings.h"

namespace bench::gateway {

// Each field is explained by its option in main.cpp.
struct Settings : CommonSettings {
  double rate = 0;
  std::vector<double> surges_at;
  double surge_seconds = 60;
  double surge_rate = 0;
  size_t host = 0;
  size_t hosts = 1;
  double report_seconds = 60;
  double report_rate = 200'000;
  bool hold_snapshot = false;
  bool faults = false;
  size_t deferred = 0;
  size_t batch = 1;
  std::filesystem::path timeline;
  uint64_t row_seconds = 1;
  std::filesystem::path record;
  double memory_gb = 0;
  std::filesystem::path cgroup_parent;

  std::vector<std::string> situations;
  double pause_seconds = 5;
  PointReadSettings reads;
};

}  // namespace bench::gateway
