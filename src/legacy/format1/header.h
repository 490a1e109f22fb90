// This folder reads the files of format 1, which Wharf 0.1 wrote, and upgrades them. docs/format-1.md has the
// bytes. They never change, so nothing here uses the engine's own description of a header or a log.
#pragma once

#include <optional>

#include "base/position.h"
#include "platform/file.h"

namespace wharf::format1 {

// What pages 0 and 1 say.
struct Header {
  uint32_t page_bytes = 0;
  uint32_t segment_bytes = 0;
  uint64_t database_id = 0;
  bool finished = false;  // if not, its creator died, and it holds nothing
  bool ever_used = false;
  bool needs_log = false;
  uint32_t tag = 0;           // of the last session that committed; 0 matches any
  LogPosition floor{};        // the main file was whole up to here
  LogPosition log_reached{};  // the log was durable at least up to here
  LogPosition last_target{};  // of the last checkpoint, or 0 if page 1 is damaged
};

inline constexpr uint32_t checkpoint_page = 1;
// Which backup a restored file came from.
inline constexpr uint64_t origin_offset = 256;
inline constexpr size_t origin_bytes = 32;

// Errc::corrupt if it is damaged, and Errc::incompatible if the file is not of format 1.
Header read_header(const platform::File& main);
// Spoils the closed mark, so that no release opens the file again.
void mark_replaced(const platform::File& main);

}  // namespace wharf::format1
