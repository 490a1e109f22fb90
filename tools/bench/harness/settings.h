#pragma once

#include <filesystem>

#include "engines/engine.h"

namespace bench {

// Each field is explained by its option in main.cpp.
struct CommonSettings {
  std::filesystem::path directory;
  Store store;
  double gb = 1;
  size_t processes = 48;
  double seconds = 70;
  uint64_t seed = 1;
};

struct PointReadSettings {
  size_t readers = 1;
  bool uniform = false;
  size_t gets_per_snapshot = 1;
};

}  // namespace bench
