#include "read/sector_checksums.h"

#include "base/hooks.h"
#include "base/preload.h"
#include "log/delta.h"
#include "store/part.h"

namespace wharf {
namespace {

constexpr uint32_t patch_share_max = 4;  // of a page
constexpr uint32_t ring_share = 32;      // of the main file
constexpr uint32_t loads_per_noted_use = 4096;
constexpr size_t usual_patch_bytes = 192;
constexpr size_t patch_seal_bytes = 8;

}  // namespace

// No more pages than fit in this process's memory can be read fast. So its checksum sets take at most a sixty-fourth of
// that, with pages of 4 KiB, however the pages are scattered.
bool SectorChecksums::try_attach() {
  if (std::exchange(was_refused_, true)) return false;
  if (caught([&] { area_ = region_.make_checksum_area(); }, Errc::no_space, Errc::io)) return false;
  const uint64_t pages_in_memory = std::max<uint64_t>(platform::memory_limit() / region_.page_bytes(), 1);
  places_ =
      std::bit_floor(std::min(pages_in_memory, region_.checksum_area_bytes() / 2 / sizeof(ChecksumSet)));
  return true;
}

// Every change before `at` is in the index, and each change raises its page's bucket, or else `forgotten_at`. So all who
// find the same position there, below their snapshots, see the same version.
std::optional<uint64_t> SectorChecksums::tag_for(PageId id, LogPosition at, const PageHeader& image) const {
  const LogPosition changed =
      std::max(is_index_used() ? region_.bucket(id).key() : no_position, region_->reset.forgotten_at.load());
  if (changed >= at) return std::nullopt;
  return scramble(scramble(scramble(id) + number_of(changed)) + image.checksum);
}

void SectorChecksums::preload(PageId id) const {
  wharf::preload(area_ + offset_of(id), 1);
  if (is_index_used()) wharf::preload(reinterpret_cast<const char*>(&region_.bucket(id)), 1);
}

ChecksumSet SectorChecksums::load(PageId id) const {
  if (loads_++ % loads_per_noted_use == 0) region_->checksum_sets.uses.add();
  ChecksumSet checksum_set{};
  platform::copy_shared(&checksum_set, area_ + offset_of(id), sizeof checksum_set);
  if (checksum_set.patch_bytes != 0)
    wharf::preload(area_ + checksum_set.patch_offset % region_.checksum_area_bytes(), usual_patch_bytes);
  return checksum_set;
}

bool SectorChecksums::load_patch(const ChecksumSet& checksum_set, Buffer& into) const {
  const uint64_t bytes = patch_seal_bytes + checksum_set.patch_bytes;
  if (bytes > region_.page_bytes() || checksum_set.patch_offset > region_.checksum_area_bytes() - bytes)
    return false;
  platform::copy_shared(into.extend(bytes).data(), area_ + checksum_set.patch_offset, bytes);
  return wharf::load<uint64_t>(into.data()) ==
         checksum(into.span().subspan(patch_seal_bytes), checksum_set.tag);
}

// Without huge pages, each look at a checksum set would cost as much as one at the main file.
void SectorChecksums::write(uint64_t offset, ByteSpan bytes) const {
  constexpr uint64_t step = ChecksumState::huge_page_bytes;
  Atomic<bool>& is_huge = region_->checksum_sets.is_huge.at(offset / step);
  if (!is_huge.load() && is_huge.compare_exchange(false, true)) {
    region_->checksum_sets.uses.add();
    platform::make_huge_page(area_ + offset / step * step, step);
  }
  platform::copy_shared(area_ + offset, bytes.data(), bytes.size());
}

void SectorChecksums::store_patch(ChecksumSet& checksum_set, uint64_t file_blocks) {
  const uint64_t half = region_.checksum_area_bytes() / 2;
  const uint64_t wanted = std::min(file_blocks, places_) * region_.page_bytes() / ring_share;
  const uint64_t ring_bytes = std::min(wanted, half - region_.page_bytes());
  patch_.shrink_to(patch_seal_bytes + checksum_set.patch_bytes);
  wharf::store(patch_.data(), checksum(patch_.span().subspan(patch_seal_bytes), checksum_set.tag));
  checksum_set.patch_offset = half + region_->checksum_sets.patch_bytes.fetch_add(patch_.size()) % ring_bytes;
  write(checksum_set.patch_offset, patch_.span());
}

void SectorChecksums::store(PageId id, uint64_t tag, MutableBytes page, ByteSpan image,
                            uint64_t file_blocks) {
  ChecksumSet checksum_set{.tag = tag};
  if (header_of(page).stamp != header_of(image).stamp) {
    patch_.clear();
    char* const delta =
        patch_.extend(patch_seal_bytes + delta_bytes_max(page.size())).data() + patch_seal_bytes;
    checksum_set.patch_bytes = encode_delta(body_of(image).data(), body_of(page), delta);
  }
  if (checksum_set.patch_bytes > page.size() / patch_share_max) {
    checksum_set.patch_bytes = ChecksumSet::too_different;
  } else {
    if (checksum_set.patch_bytes != 0) store_patch(checksum_set, file_blocks);
    const PageHeader own = header_of(page);
    wharf::store(page.data(), header_of(image));
    const Sectors sectors(page.size());
    for (uint32_t sector = 0; sector < Sectors::count; ++sector)
      checksum_set.checksums[sector] = sectors.checksum_of(page.data(), sector, tag);
    wharf::store(page.data(), own);
  }
  reached("checksum_sets.before_store");
  write(offset_of(id), bytes_of(checksum_set));
}

void SectorChecksums::give_back_if_idle(const Region& region, uint64_t& uses_seen) {
  ChecksumState& state = region->checksum_sets;
  const uint64_t uses = state.uses.get();
  if (std::exchange(uses_seen, uses) != uses || uses == 0) return;
  reached("checksum_sets.given_back");
  state.uses.set(0);
  for (Atomic<bool>& is_huge : state.is_huge) {
    if (is_huge.load()) is_huge.store(false);
  }
  region.give_back_checksum_area();
}

}  // namespace wharf
