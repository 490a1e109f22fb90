// What a generation's records overwrite. A power cut leaves each sector of an unsynced write old or new, so whoever knows the
// old ones can tell a torn record from a damaged one (log/tear.h).
//
// A session zeroes each segment before its first use, but reuses it as it is. So flushers keep a *sum* of each sector that they
// write, in the shared memory, and the segment's next generation begins by logging those. Its opening has the first few, and
// an `old_sectors` record has the rest, in sectors that the opening covers. A sector with no sum was zeros.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "shared/region.h"

namespace wharf {

inline constexpr uint32_t old_sectors_feature = 8;  // in an opening

using SectorSum = uint32_t;
SectorSum sum_of_sector(ByteSpan sector);  // 0 for zeros

// An opening that has so many is followed by an `old_sectors` record. It still fits a sector.
constexpr uint32_t opening_sums_max(uint32_t segment_bytes) {
  return std::min<uint32_t>(80, segment_bytes / disk_sector_bytes / 2);
}

// The sums of one segment, which are those of both copies.
class SectorSums {
 public:
  SectorSums(const Region& region, uint32_t segment);

  // For the segment's keeper, before it counts the first zeros. Throws Errc::no_space.
  void clear() const;
  // For a flusher that has announced the segment. All flushers of a generation store the same.
  void note(uint32_t offset, ByteSpan sectors) const;

  // The rest is right only if no record has been ordered over those sectors, so it is for whoever is about to order one.
  // Up to the last that is not 0, in whole words.
  std::vector<SectorSum> used() const;
  // How many sectors of a record at `offset` are as before. Those that it shares with its header or another record do not count.
  uint32_t count_unchanged(uint32_t offset, ByteSpan record) const;

 private:
  char* table() const;

  const Region& region_;
  Block& block_;
  uint32_t sectors_;
};

}  // namespace wharf
