// An image is whole pages of one group, a block each. A page's seal is the image's digest: the low half in
// `older`, and the high half XORed into the low half of its checksum. The checksum's other half lets salvage
// recognise a page that has lost its map.
#pragma once

#include "base/page_image.h"
#include "store/part.h"

namespace wharf {

// Seals intact pages of one group, which are in order. The result lacks its place.
Part seal_image(const Grid& grid, MutableBytes pages);

// Takes the seal off. What comes of another image's page, or of a damaged one, is not sound.
void unseal_page(MutableBytes page, const Part& image);
bool is_sound(ByteSpan page, PageId id);

}  // namespace wharf
