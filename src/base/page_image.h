// The handle's view of a page's bytes.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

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

// Stamps a page again without reading its body. A CRC is linear, so each bit of the stamp flips fixed bits of it.
class Restamper {
 public:
  explicit Restamper(size_t page_bytes) {
    std::vector<char> page(page_bytes);
    const uint64_t of_zeros = page_checksum(page, 0);
    for (size_t bit = 0; bit < flips_.size(); ++bit)
      flips_[bit] = stamp_page(page, 0, LogPosition{uint64_t{1} << bit}) ^ of_zeros;
  }

  // Of a page whose stamp changes, and nothing else.
  uint64_t checksum_after(uint64_t before, LogPosition from, LogPosition to) const {
    for (uint64_t bits = number_of(from) ^ number_of(to); bits != 0; bits &= bits - 1)
      before ^= flips_[std::countr_zero(bits)];
    return before;
  }

  // `old` is a header that stamp_page gave to the same body.
  uint64_t stamp(MutableBytes page, PageHeader old, LogPosition stamp) const {
    old.checksum = checksum_after(old.checksum, old.stamp, stamp);
    old.stamp = stamp;
    store(page.data(), old);
    return old.checksum;
  }

 private:
  std::array<uint64_t, 64> flips_{};
};

}  // namespace wharf
