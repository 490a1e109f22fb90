#pragma once

#include "wharf/stats.h"

namespace wharf::ops {

// Which backup a main file was restored from. It lies in page 0, sealed with the file's own database id.
struct Origin {
  static constexpr uint64_t offset = 256;

  uint64_t checksum;
  uint64_t database_id;
  Position position;
  Position next_since;
};

}  // namespace wharf::ops
