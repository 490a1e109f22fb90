// A sheaf is versions of a few pages among those of one tray (store/trays.h). It is stored twice, since each of its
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
// The seal is the checksum of the rest, seeded with the sheaf's digest and the slot's number. So it also proves that a
// page has no version here, and the offsets need none.
#pragma once

#include <bit>

#include "store/bundle.h"
#include "store/sheet.h"

namespace wharf {

struct SheafRef {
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
static_assert(sizeof(SheafRef) == 40);

struct PageVersion {
  PageId page = 0;
  Version version;
};
using PageVersions = std::vector<PageVersion>;

// They are by page, and oldest first. The result has no copies yet.
SheafRef encode_sheaf(const PageVersions& versions, const Grid& grid, Buffer& out);

// Where one slot lies in its sheaf.
struct SlotRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  static uint64_t offset(uint32_t slot) {
    return uint64_t{slot} * sizeof(uint32_t);
  }  // where this is written
  bool lies_in(const SheafRef& sheaf) const { return begin < end && end <= sheaf.bytes; }
};

bool is_sealed_slot(ByteSpan bytes, const SheafRef& sheaf, uint32_t slot);
// Nullopt unless it is sound in those bytes, which are one whole copy.
std::optional<ByteSpan> slot_in(ByteSpan copy, const SheafRef& sheaf, uint32_t slot);
// From whichever copy has it. It fails as read_sheet does.
SoundCopy read_slot(const platform::File& file, const Grid& grid, const SheafRef& sheaf, uint32_t slot,
                    Buffer& into);

// For a slot that is sealed.
using SlotVisitor = std::function<void(PageId page, const VersionHeader& header, ByteSpan delta)>;
void for_each_in_slot(ByteSpan bytes, const SlotVisitor& visit);

// Reads all of a sheaf, and gives its sound slots to `visit`. Those that neither copy has go to `on_damage`.
// False if it had to use the second copy.
bool read_sheaf(const platform::File& file, const Grid& grid, const SheafRef& sheaf, const SlotVisitor& visit,
                const std::function<void(uint32_t slot)>& on_damage);

}  // namespace wharf
