// Page 0 of the main file: what the file is, and whether it is whole without its log.
#pragma once

#include <array>

#include "platform/file.h"
#include "wharf/options.h"
#include "wharf/stats.h"

namespace wharf {

inline constexpr uint32_t format_version = 1;

// Written once, when the database is created.
struct Identity {
  std::array<char, 8> magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t segment_bytes;
  uint32_t unused;
  uint64_t database_id;
  uint64_t checksum;
};

// The file is whole without its log unless the in-use mark has the higher number. Each mark has its own
// bytes, so a late write of one can never undo the other.
struct Mark {
  uint64_t checksum = 0;
  uint64_t number = 0;
  Position floor = 0;  // the log before this is of no interest; no stamp written before the mark reaches it
};

enum class MarkKind : uint64_t { closed = 64, in_use = 128 };  // the values are offsets

struct FileHeader {
  Identity identity;
  Mark closed;
  Mark in_use;
  bool closed_is_durable = false;  // as far as is known
  Position noted_target = 0;       // see note_target
  uint64_t home = 0;               // of the files that were marked in use; see home_of

  bool needs_log() const { return in_use.number > closed.number; }
  Position floor() const { return needs_log() ? in_use.floor : closed.floor; }
};

// Throws unless the file is a database of this format, or is empty or half created.
void check_is_database(const platform::File& file);
// Nullopt if the file is empty or half created. Marks may be read only while nobody else is attached.
std::optional<FileHeader> read_file_header(const platform::File& file);

// Turns an empty or half-created file into an empty database, durably.
FileHeader create_database(const platform::File& file, const Geometry& geometry);

// Makes a file whose other pages are in place, with stamps below `floor`, a database of its own, durably.
FileHeader finish_database(const platform::File& file, const Geometry& geometry, Position floor);
// Differs once either file is a copy. It needs no checksum: a wrong one only costs a closer look at the file.
uint64_t home_of(const platform::File& file, const platform::File& log);
// And syncs. Only the in-use mark has a home.
void write_mark(const platform::File& file, MarkKind kind, uint64_t number, Position floor,
                uint64_t home = 0);
// Notes that pages as new as `target`, which is durable, are about to be written, so that a log which ends
// sooner is refused. A note that is lost, or replaced by a late one, only lets such a log pass.
void note_target(const platform::File& file, uint64_t database_id, Position target);

void check_geometry(const Geometry& geometry, const std::string& path);

}  // namespace wharf
