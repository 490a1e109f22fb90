// How page numbers are divided: into groups, and groups into zones. A group's pages are stored together,
// and a zone's bundles are written together.
#pragma once

#include <algorithm>

#include "base/page.h"

namespace wharf {

inline constexpr uint32_t group_pages_max = 64;  // one bit each, in a word

struct Grid {
  // 64 pages and 256 groups by default. They shrink with the segments, so that a small test has many zones.
  Grid(uint32_t page_size, uint32_t segment_bytes)
      : page_bytes(page_size),
        group_pages(std::min(segment_bytes / page_size / 8, group_pages_max)),
        zone_groups(std::min(segment_bytes / page_size / 4, 256U)) {}

  uint32_t group_of(PageId id) const { return id / group_pages; }
  uint32_t index_of(PageId id) const { return id % group_pages; }  // in its group
  PageId first_page(uint32_t group) const { return group * group_pages; }
  uint32_t zone_of(uint32_t group) const { return group / zone_groups; }
  uint32_t first_group(uint32_t zone) const { return zone * zone_groups; }

  uint64_t offset_of_block(uint64_t block) const { return block * page_bytes; }
  uint32_t blocks_for(uint64_t bytes) const { return round_up(bytes, page_bytes) / page_bytes; }

  uint32_t page_bytes;
  uint32_t group_pages;
  uint32_t zone_groups;
};

}  // namespace wharf
