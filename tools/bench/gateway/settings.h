#pragma once

#include <string>

#include "harness/settings.h"

namespace bench::gateway {

// Each field is explained by its option in main.cpp.
struct Settings : CommonSettings {
  double rate = 0;
  double report_seconds = 60;
  bool faults = false;
  size_t deferred = 0;
  std::filesystem::path timeline;
  std::filesystem::path record;
  double memory_gb = 0;
  std::filesystem::path cgroup_parent;

  std::string situation;
  double situation_at = 5;
  double situation_seconds = 60;
  std::string step;
  PointReadSettings reads;
};

}  // namespace bench::gateway
