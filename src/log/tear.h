// Whether a power cut can have left what follows a log's last intact record.
//
// In each copy, a record that was torn has a sector that is still old (log/old_sectors.h). If neither copy has one, the record
// may have been confirmed and then damaged in both. One bad copy never counts, so a recovery that accepts an end beside one
// writes the *end mark* in it, and the other copy is free to go bad later.
#pragma once

#include <bitset>

#include "log/second_copy.h"

namespace wharf {

// It takes the place of a record's header.
inline constexpr std::array<char, sizeof(RecordHeader)> end_mark{'W', 'h', 'a', 'r', 'f', 'e', 'n', 'd'};

inline bool has_end_mark(ByteSpan bytes) {
  return std::ranges::equal(bytes.first(8), std::span(end_mark).first(8));
}

struct DamagedEnds {
  std::bitset<log_copies> unexplained;  // by any tear, or unreadable
  std::bitset<log_copies> marked;  // by an earlier recovery, whose mark the disk may have failed to store
};

// Of the copies, at an `end` of that generation at which neither has an intact record. There are none if a release before 0.9 wrote the generation.
DamagedEnds find_damaged_ends(SegmentReader& reader, const SegmentHeader& generation, LogPosition end);

}  // namespace wharf
