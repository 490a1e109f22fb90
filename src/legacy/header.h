// This folder reads the files of formats 1 and 2, which Wharf 0.1 and 0.2 wrote, and upgrades them.
// docs/internals/old-formats.md has the bytes. They never change, so nothing here uses the engine's own description of a header
// or a log.
#pragma once

#include <array>

#include "base/buffer.h"
#include "log/root_ref.h"
#include "platform/file.h"

namespace wharf::legacy {

inline constexpr uint32_t checkpoint_page = 1;  // which dates a main file of format 1

// What the header of either format says. For a file whose header is damaged, the fields that are not known stay 0.
struct Header {
  uint32_t format = 0;
  uint32_t page_bytes = 0;
  uint32_t segment_bytes = 0;
  uint64_t database_id = 0;
  bool is_sound = false;
  bool finished = false;  // if not, its creator died, and it holds nothing
  bool ever_used = false;
  bool needs_log = true;
  uint32_t tag = 0;           // of the last session that committed; 0 matches any
  LogPosition floor{};        // the main file was whole up to here
  LogPosition log_reached{};  // the log was durable at least up to here
  LogPosition horizon{};      // no commit of a closed file came after this
  RootRef root{};             // these two are only in format 2
  std::array<char, disk_sector_bytes> sector{};

  // The sealed bytes that say which backup a restored file came from.
  ByteSpan origin() const;
  // The same for a file that has not been written since, and otherwise nothing.
  ByteSpan standby_origin() const { return ever_used ? ByteSpan() : origin(); }
};

// Errc::corrupt if the header is damaged, and Errc::incompatible if the file is of neither format.
Header read_header(const platform::File& main);

// Spoils the closed mark of a file of format 1, so that no release opens that file again.
void mark_replaced(const platform::File& main);
// Durably makes `root` the one that a file of format 2 names in its in-use mark. It writes the whole sector as `header`
// has it, since a failed write-back may have left that in the page cache alone.
void name_root(const platform::File& main, const Header& header, const RootRef& root);

}  // namespace wharf::legacy
