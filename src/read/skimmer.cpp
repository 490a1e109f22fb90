#include "read/skimmer.h"

#include "base/hooks.h"
#include "base/preload.h"
#include "log/delta.h"

namespace wharf {

bool Skimmer::prepare(PageId id) {
  if (!builder_.reads_fast() || !checksum_sets_.attach()) return false;
  checksum_sets_.preload(id);
  image_ = builder_.find_mapped_image(id);
  if (image_ != nullptr) preload(image_, sectors_.end(0));
  return image_ != nullptr;
}

void Skimmer::begin(PageId id, LogPosition at, MutableBytes page) {
  id_ = id;
  at_ = at;
  page_ = page;
  verified_ = 0;
  patch_.clear();
  checksum_set_ = checksum_sets_.load(id);
  builder_.main().read_mapped(image_, page.first(sectors_.end(0)));
  const std::optional<uint64_t> tag = checksum_sets_.tag_for(id, at, header_of(page));
  if (checksum_set_.tag != tag) return read_whole(tag.has_value());
  if (checksum_set_.patch_bytes == ChecksumSet::too_different) return read_whole(false);
  if (checksum_set_.patch_bytes != 0 && !checksum_sets_.load_patch(checksum_set_, patch_))
    return read_whole(true);
  if (!try_finish(0, 0)) return read_whole(true);
  reached("checksum_sets.used");
  store(page.data(), PageHeader{.id = id, .stamp = last_position});
}

void Skimmer::need(uint32_t offset, uint32_t size) {
  offset += sizeof(PageHeader);
  const uint32_t lacking =
      ((2U << sectors_.of(offset + size - 1)) - (1U << sectors_.of(offset))) & ~verified_;
  if (lacking == 0) return;
  const uint32_t first = std::countr_zero(lacking), last = std::bit_width(lacking) - 1;
  const uint32_t begin = sectors_.begin(first), end = sectors_.end(last);
  constexpr uint32_t usual_row_bytes = 256;  // a row's length is known only once its start has arrived
  if (offset + usual_row_bytes > end) preload(image_ + end, sectors_.end(last + 1) - end);
  platform::copy_shared(&page_[begin], image_ + begin, end - begin);
  if (!try_finish(first, last) || sometimes("checksum_sets.sector_fails")) read_whole(true);
}

// Patches and verifies those sectors, which have just been copied from the image.
bool Skimmer::try_finish(uint32_t first, uint32_t last) {
  const auto patch = [&](size_t body_offset, ByteSpan words) {
    const size_t offset = sizeof(PageHeader) + body_offset;
    const size_t begin = std::max<size_t>(offset, sectors_.begin(first));
    const size_t end = std::min<size_t>(offset + words.size(), sectors_.end(last));
    if (begin < end) std::memcpy(&page_[begin], &words[begin - offset], end - begin);
  };
  if (checksum_set_.patch_bytes != 0) {
    reached("checksum_sets.patches");
    if (!for_each_run(patch_.span().last(checksum_set_.patch_bytes), page_.size(), patch)) return false;
  }
  for (uint32_t sector = first; sector <= last; ++sector) {
    if (sectors_.checksum_of(page_.data(), sector, checksum_set_.tag) != checksum_set_.checksums[sector])
      return false;
    verified_ |= 1U << sector;
  }
  return true;
}

// It is the same version, so the sectors that the caller has seen stay as they are. The image is looked up again, since
// the read may have found it elsewhere, or replaced the mapping.
void Skimmer::read_whole(bool leaves_checksum_set) {
  preload(image_, page_.size());
  builder_.read(id_, at_, true, page_);
  verified_ = all_sectors;
  const char* const mapped = leaves_checksum_set ? builder_.find_mapped_image(id_) : nullptr;
  if (mapped == nullptr) return;
  image_copy_.clear();
  const MutableBytes image = image_copy_.extend(page_.size());
  builder_.main().read_mapped(mapped, image.first(sizeof(PageHeader)));
  if (header_of(image).stamp != header_of(page_).stamp)
    platform::copy_shared(image.data(), mapped, image.size());
  if (const std::optional<uint64_t> tag = checksum_sets_.tag_for(id_, at_, header_of(image)))
    checksum_sets_.store(id_, *tag, page_, image, builder_.main().mapped_blocks());
}

}  // namespace wharf
