#include "checkpoint/shrinker.h"

#include "base/hooks.h"
#include "store/image.h"

namespace wharf {
namespace {

// With more of a group written whole, its pages are taken for new ones, and not worth comparing.
constexpr uint32_t compared_share = 4;

bool is_whole(const Version& version) {
  return version.header.kind == VersionHeader::whole;
}

}  // namespace

Shrinker::Shrinker(StepTools& tools, CheckpointStep& step)
    : region_(tools.log.region()),
      step_(step),
      stored_(tools.files.main_reader(), tools.pages.main(), tools.grid, region_.header().floor),
      page_(tools.grid.page_bytes) {}

// A newer root than the step's own means that the step has been overtaken, and will be dropped.
bool Shrinker::read_stored(PageId id) {
  bool is_built = false;
  const auto read = [&] {
    const RootRef root = newest_root(region_);
    is_built = root.serial == step_.root().serial && stored_.use(root) &&
               stored_.read(id, last_position, false, page_) == StoredPages::Found::newest &&
               is_sound(page_, id);
  };
  reached("sweep.reads_part");
  unrecorded("the whole version replaces what cannot be read", read, Errc::io);
  step_.show_progress();
  return is_built;
}

void Shrinker::shrink(uint32_t group, GroupVersions& versions) {
  const Grid& grid = step_.grid();
  uint64_t pages = 0;
  for (const uint32_t index : indexes_of(versions.pages()))
    pages |= std::ranges::any_of(versions[index], is_whole) ? page_bit(index) : 0;
  if (std::popcount(pages) * compared_share > grid.group_pages) return;

  std::string before;
  for (const uint32_t index : indexes_of(pages)) {
    const PageId id = grid.first_page(group) + index;
    if (!read_stored(id)) continue;
    for (Version& version : versions[index]) {
      const bool comparable = is_whole(version) && is_sound(page_, id);
      if (comparable) before.assign(page_.data(), page_.size());
      apply_version(version.header, version.delta, id, page_);
      if (!comparable) continue;
      Version shorter = version_between(before, page_);
      if (2 * shorter.delta.size() > version.delta.size()) continue;
      reached("sweep.shrinks_whole");
      version = std::move(shorter);
    }
  }
}

}  // namespace wharf
