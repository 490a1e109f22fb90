// A delta run is versions of a few pages among those of one delta buffer (store/delta_buffers.h). It is stored twice, since each of its
// blocks speaks for thousands of pages.
//
// Its groups are dealt out to *slots*, by the remainder of their numbers. It starts with a u32 offset for each slot, and
// one for the end. A slot is a u64 seal, and then versions, by page and oldest first:
//
//   0   u32  the page
//   4   u16  bits 0-14, the delta's size; 15, whether it is whole
//   6   u64  the stamp
//   14  u64  the resulting page's checksum
//   22       the delta
//
// The seal is the checksum of the rest, seeded with the delta run's digest and the slot's number. So it also proves that a
// page has no version here, and the offsets need none.
#pragma once

#include <bit>

#include "store/bundle.h"
#include "store/metadata_block.h"

namespace wharf {

struct DeltaRunRef {
  static constexpr uint32_t bytes_max = 1 << 30;

  Copies copies;  // the first block of each
  uint32_t bytes = 0;
  uint32_t slots = 0;
  uint64_t digest = 0;
  LogPosition newest{};  // the highest stamp in it
  uint32_t credit = 0;   // see checkpoint/merge_policy.h
  uint32_t serial = 0;   // for a mirror, the low half of that of the root in which it counts

  uint32_t slot_of(uint32_t group) const { return group % slots; }
  // Each copy ends with so many blocks that it can share no sector with the other.
  uint32_t blocks(const Grid& grid) const {
    return grid.blocks_for(bytes) + grid.blocks_for(physical_sector_bytes) - 1;
  }
};
static_assert(sizeof(DeltaRunRef) == 40);

struct PageVersion {
  PageId page = 0;
  Version version;
};
using PageVersions = std::vector<PageVersion>;

// They are by page, and oldest first. The result has no copies yet.
DeltaRunRef encode_delta_run(const PageVersions& versions, const Grid& grid, Buffer& out);

// Where one slot lies in its delta run.
struct SlotRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  static uint64_t offset(uint32_t slot) {
    return uint64_t{slot} * sizeof(uint32_t);
  }  // where this is written
  bool lies_in(const DeltaRunRef& delta_run) const { return begin < end && end <= delta_run.bytes; }
};

bool is_sealed_slot(ByteSpan bytes, const DeltaRunRef& delta_run, uint32_t slot);
// Nullopt unless it is sound in those bytes, which are one whole copy.
std::optional<ByteSpan> slot_in(ByteSpan copy, const DeltaRunRef& delta_run, uint32_t slot);
// From whichever copy has it. It fails as read_metadata_block does.
SoundCopy read_slot(const platform::File& file, const Grid& grid, const DeltaRunRef& delta_run, uint32_t slot,
                    Buffer& into);

// For a slot that is sealed.
using SlotVisitor = std::function<void(PageId page, const VersionHeader& header, ByteSpan delta)>;
void for_each_in_slot(ByteSpan bytes, const SlotVisitor& visit);

// Reads all of a delta run, and gives its sound slots to `visit`. Those that neither copy has go to `on_damage`.
// False if it had to use the second copy.
bool read_delta_run(const platform::File& file, const Grid& grid, const DeltaRunRef& delta_run,
                    const SlotVisitor& visit, const std::function<void(uint32_t slot)>& on_damage);

}  // namespace wharf
