// The keys that a claim covers, in a bounded space. It may cover more than was read, and never less.
//
// A key is written as its table's id and its first bytes, so that spans can cross tables. Ranges that
// were read become a few spans. Points become a few spans too, and within those a Bloom filter decides.
// The names of tables count as keys of a table with id 0.
// Another process may be changing these bytes, so any contents at all must be safe to read.
#pragma once

#include <array>
#include <span>

#include "txn/read_set.h"
#include "txn/write_set.h"

namespace wharf::txn {

struct Span {
  using Key = std::array<unsigned char, 64>;
  Key first;
  Key last;  // included
};

// Where one claim's keys lie in shared memory: the spans of ranges, those of points, and the filter.
struct ClaimKeys {
  static constexpr size_t spans_max = 32;

  char* bytes;
  size_t size;
  size_t spans_each;  // at most spans_max

  // Returns a summary: writes whose own summary shares no bit with it do not overlap.
  uint64_t describe(const ReadSet& reads) const;
  bool overlaps(const WriteSet& writes) const;
};

uint64_t summary_of(const WriteSet& writes);

}  // namespace wharf::txn
