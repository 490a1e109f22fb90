// The pager's view of a page's bytes.
#pragma once

#include <algorithm>

#include "base/checksum.h"
#include "base/page.h"

namespace wharf {

inline constexpr PageId file_header_page = 0;

inline PageHeader header_of(ByteSpan page) {
  return load<PageHeader>(page.data());
}

template <class Span>
Span body_of(Span page) {
  return page.subspan(sizeof(PageHeader));
}

inline uint64_t page_checksum(ByteSpan page, PageId id) {
  return checksum(page.subspan(offsetof(PageHeader, stamp)), ~uint64_t{id});
}

inline bool is_intact(ByteSpan page, PageId id) {
  const PageHeader header = header_of(page);
  return header.id == id && header.checksum == page_checksum(page, id);
}

// Fills in the header for the body that the page now has, and returns the checksum.
inline uint64_t stamp_page(MutableBytes page, PageId id, LogPosition stamp) {
  PageHeader header{.older = 0, .id = id, .checksum = 0, .stamp = stamp};
  store(page.data(), header);
  header.checksum = page_checksum(page, id);
  store(page.data(), header);
  return header.checksum;
}

}  // namespace wharf
