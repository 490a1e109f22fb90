#include "store/image.h"

#include "base/fail.h"

namespace wharf {
namespace {

void toggle_seal(MutableBytes page, uint64_t digest) {
  PageHeader header = header_of(page);
  header.older ^= static_cast<uint32_t>(digest);
  header.checksum ^= digest >> 32;
  store(page.data(), header);
}

}  // namespace

// The headers hold the pages' checksums, so they stand for the whole content.
Part seal_image(const Grid& grid, MutableBytes pages) {
  Part image;
  uint64_t content = 0;
  for (size_t at = 0; at < pages.size(); at += grid.page_bytes) {
    const PageHeader header = header_of(pages.subspan(at));
    INVARIANT(header.older == 0 && image.pages >> grid.index_of(header.id) == 0);
    image.pages |= page_bit(grid.index_of(header.id));
    image.newest = std::max(image.newest, header.stamp);
    content = scramble(checksum(bytes_of(header), content));
  }
  image.digest = content;
  for (size_t at = 0; at < pages.size(); at += grid.page_bytes) toggle_seal(pages.subspan(at), image.digest);
  return image;
}

void unseal_page(MutableBytes page, const Part& image) {
  toggle_seal(page, image.digest);
}

bool is_sound(ByteSpan page, PageId id) {
  return header_of(page).older == 0 && is_intact(page, id);
}

}  // namespace wharf
