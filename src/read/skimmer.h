// Reads only the sectors of a page that are needed, through the mapping of the main file, and checks each against the
// page's checksum set (read/sector_checksums.h).
#pragma once

#include "read/page_builder.h"
#include "read/sector_checksums.h"

namespace wharf {

// For one thread, and one page, at a time.
class Skimmer final : public PartialPage {
 public:
  Skimmer(const Region& region, PageBuilder& builder)
      : builder_(builder), checksum_sets_(region), sectors_(region.page_bytes()) {}

  // Whether to go on with `begin`. If so, all that it needs is on its way from memory.
  bool prepare(PageId id);
  // Starts on the page as of the snapshot `at`, in `page`. It has the start of the body at least, and no stamp.
  void begin(PageId id, LogPosition at, MutableBytes page);
  void need(uint32_t offset, uint32_t size) override;

 private:
  static constexpr uint32_t all_sectors = (1U << Sectors::count) - 1;

  bool try_finish(uint32_t first, uint32_t last);
  void read_whole(bool leaves_checksum_set);

  PageBuilder& builder_;
  SectorChecksums checksum_sets_;
  Sectors sectors_;
  PageId id_ = 0;
  LogPosition at_{};
  MutableBytes page_;
  const char* image_ = nullptr;  // in the mapping
  ChecksumSet checksum_set_{};
  Buffer patch_;
  uint32_t verified_ = 0;  // a bit for each sector
  Buffer image_copy_;
};

}  // namespace wharf
