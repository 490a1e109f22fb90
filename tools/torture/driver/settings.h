#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <filesystem>
#include <string>

#include "wharf/options.h"

namespace torture {

struct Settings {
  std::filesystem::path dir;
  std::filesystem::path record;
  uint32_t processes = 24;
  double seconds = 10;
  double round_seconds = 10;
  double faults_per_second = 20;
  double stall_seconds = 2;
  uint64_t seed = 1;
  uint32_t shard = 0;
  std::string geometry = "default";
  bool sync_record = false;
  bool keep = false;

  bool tiny() const { return geometry == "tiny"; }
  std::filesystem::path database() const { return dir / "torture.db"; }
  std::filesystem::path dump(uint32_t round) const { return record / fmt::format("dump-{}", round); }
  std::filesystem::path round_dir(uint32_t round) const { return record / fmt::format("round-{}", round); }
  std::filesystem::path faults(uint32_t round) const { return round_dir(round) / "faults"; }

  wharf::Options options() const {
    wharf::Options result;
    if (tiny()) {
      result.geometry = wharf::Geometry::tiny();
      result.log_bytes_max = 8 << 20;
    }
    return result;
  }
};

}  // namespace torture
