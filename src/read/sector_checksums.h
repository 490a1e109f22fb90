// Checksums of the *sectors* of pages that fast readers have verified, in shared memory.
//
// A page's own checksum covers all of it, so a get would move 4 KiB for one row, and many readers would use up the
// memory's bandwidth. Whoever has verified a page therefore leaves its *checksum set*. Others then copy and check only the
// sectors that they need (read/skimmer.h). If the page differs from its image in the main file, the checksum set names a
// *patch*, which is that difference. So they read no line, bundle or log entry either.
//
// Nothing is locked, and nothing depends on a checksum set being there. Its checksums are seeded with a tag, which stands for
// one version of one page, so one that is torn or late fails them. Patches lie in a ring, and have seals.
#pragma once

#include "base/buffer.h"
#include "base/page_image.h"
#include "shared/region.h"

namespace wharf {

// The first is two thirds as long as the others, so that with pages of 4 KiB they are all whole cache lines.
struct Sectors {
  static constexpr uint32_t count = 11;

  explicit Sectors(uint32_t page_bytes) : unit_bits(std::countr_zero(page_bytes / 32)) {}
  uint32_t of(uint32_t offset) const { return ((offset >> unit_bits) + 1) / 3; }
  uint32_t begin(uint32_t sector) const { return sector == 0 ? 0 : end(sector - 1); }
  uint32_t end(uint32_t sector) const { return (3 * sector + 2) << unit_bits; }
  uint32_t checksum_of(const char* page, uint32_t sector, uint64_t tag) const {
    return checksum({page + begin(sector), page + end(sector)}, tag);
  }

  int unit_bits;
};

struct ChecksumSet {
  static constexpr uint32_t too_different = UINT32_MAX;

  uint64_t tag;
  uint64_t patch_offset;
  uint32_t patch_bytes;                            // 0 if the page is its image
  std::array<uint32_t, Sectors::count> checksums;  // of the page's body under the image's header
};
static_assert(sizeof(ChecksumSet) == 64);

// For one thread at a time.
class SectorChecksums {
 public:
  explicit SectorChecksums(const Region& region) : region_(region) {}

  // Call it before the rest. False if this process cannot have the memory.
  bool attach() { return places_ != 0 || try_attach(); }

  // Of the page as of `at`, over an image with that header. Nullopt if the page may have changed since.
  std::optional<uint64_t> tag_for(PageId id, LogPosition at, const PageHeader& image) const;
  void preload(PageId id) const;
  ChecksumSet load(PageId id) const;
  [[nodiscard]] bool load_patch(const ChecksumSet& checksum_set,
                                Buffer& into) const;  // a seal, and then a delta

  // `page` is verified, and is left as it was. `image` need not be verified, and needs no body if the stamps are equal.
  void store(PageId id, uint64_t tag, MutableBytes page, ByteSpan image, uint64_t file_blocks);

  // Gives back the memory, unless a checksum set has been used since the last call.
  static void give_back_if_idle(const Region& region, uint64_t& uses_seen);

 private:
  bool try_attach();
  bool is_index_used() const { return region_->buckets_used.load() != 0; }  // which spares a wait for memory
  uint64_t offset_of(PageId id) const { return (id & (places_ - 1)) * sizeof(ChecksumSet); }
  void write(uint64_t offset, ByteSpan bytes) const;
  void store_patch(ChecksumSet& checksum_set, uint64_t file_blocks);

  const Region& region_;
  char* area_ = nullptr;
  uint64_t places_ = 0;  // that this process uses: a power of two
  bool was_refused_ = false;
  mutable uint32_t loads_ = 0;
  Buffer patch_;
};

}  // namespace wharf
