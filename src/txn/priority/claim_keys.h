// The keys that a claim covers, as they lie in shared memory.
//
// They are exactly what was read, or also the cursors' courses: a rising list of bounds, each a table's id and a key. The first begins a
// covered range, the second ends it, and so on. The names of tables count as keys of a table with id 0.
//
//   u32 count of bounds | u32 offset of each block of bounds | bounds: u16 shared, u16 rest, the rest's bytes
//
// A bound leaves out the bytes that it shares with the one before it in its block.
#pragma once

#include "txn/read_set.h"
#include "txn/write_set.h"

namespace wharf::txn {

enum class Breadth : uint8_t { reads, courses_too };

// What a claim on some reads is to hold. It must not outlive them.
class ClaimedKeys {
 public:
  explicit ClaimedKeys(const ReadSet& reads, Breadth breadth = Breadth::reads);

  // Writes whose own summary shares no bit with this one do not overlap.
  uint64_t summary() const { return summary_; }
  const std::string& bytes() const { return bytes_; }
  // Joins neighbouring ranges, with the keys between them, until the bytes fit. False if one range is too
  // long.
  bool shrink_to(size_t bytes_max);

 private:
  struct Stretch {
    uint64_t table;
    KeyRange keys;
    bool is_point;  // then `keys` has no end
  };

  void encode(size_t stretches_per_range);

  std::vector<Stretch> stretches_;  // by beginning
  uint64_t summary_ = 0;
  std::string bytes_;
};

// Another process may be changing `claimed`, so any contents at all are safe to read.
bool overlaps(ByteSpan claimed, const WriteSet& writes);

uint64_t summary_of(const WriteSet& writes);

}  // namespace wharf::txn
