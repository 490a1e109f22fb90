// The handle's view of a page's bytes.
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

// A *lost* page stands for one that a backup could not read. It is never intact, so a read of it fails as that of the
// original did. It is blank, with every bit of its checksum flipped, which no accident does.
inline void mark_lost(MutableBytes page, PageId id) {
  std::ranges::fill(page, '\0');
  store(page.data() + offsetof(PageHeader, checksum), ~stamp_page(page, id, no_position));
}

inline bool is_marked_lost(ByteSpan page, PageId id) {
  const PageHeader header = header_of(page);
  return header.id == id && header.stamp == no_position && header.checksum == ~page_checksum(page, id);
}

// Works out a page's next checksum from the words that change.
class PageChange {
 public:
  explicit PageChange(size_t page_bytes) : body_bytes_(page_bytes - sizeof(PageHeader)) {}

  void add(size_t offset_in_body, const char* before, ByteSpan after) {
    change_.add(before, after, body_bytes_ - offset_in_body - after.size());
  }
  uint64_t checksum_after(uint64_t before, LogPosition old_stamp, LogPosition new_stamp) const {
    ChecksumChange all = change_;
    all.add(bytes_of(old_stamp).data(), bytes_of(new_stamp), body_bytes_);
    return all.applied_to(before);
  }

 private:
  size_t body_bytes_;
  ChecksumChange change_;
};

// Stamps a page again without reading its body. `old` is a header that stamp_page gave to the same body.
inline uint64_t restamp_page(MutableBytes page, PageHeader old, LogPosition stamp) {
  old.checksum = PageChange(page.size()).checksum_after(old.checksum, old.stamp, stamp);
  old.stamp = stamp;
  store(page.data(), old);
  return old.checksum;
}

}  // namespace wharf
