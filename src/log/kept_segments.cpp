#include "log/kept_segments.h"

#include "base/hooks.h"

namespace wharf {
namespace {

// Lone commits are mostly padding, and each copy of them may take only this many times what is to be kept.
constexpr uint64_t padded_share_max = 3;
constexpr uint32_t spare_places = 64;  // in the table of segments, for the reserve and for paused writers
constexpr size_t few_segments = 128;

std::span<Block> blocks_of(const Region& region) {
  return std::span(region->segments.blocks).first(std::min(region->segments.count.load(), segments_max));
}

// Just above all but the newest `count`, which are fewer than all.
Generation above_all_but(std::vector<Generation>& generations, size_t count) {
  const auto last = generations.end() - static_cast<ptrdiff_t>(count) - 1;
  std::ranges::nth_element(generations, last);
  return *last + 1;
}

}  // namespace

Generation KeptSegments::free_below() const {
  const Generation reusable_below = region_->reset.reusable_below.load();
  return is_node(region_) ? std::min(reusable_below, region_->node.kept_from.load()) : reusable_below;
}

std::vector<Generation> KeptSegments::generations() const {
  std::vector<Generation> kept;
  const Generation first = free_below(), end = region_->reset.reusable_below.load();
  if (first == end) return kept;
  for (const Block& block : blocks_of(region_)) {
    if (const Generation tag = block.tag.load(); tag >= first && tag < end) kept.push_back(tag);
  }
  return kept;
}

uint32_t KeptSegments::count() const {
  return generations().size();
}

void KeptSegments::before_taking(uint32_t segment) const {
  if (is_node(region_))
    region_->segments.blocks[segment].commit_bytes_before.raise(region_->node.commit_bytes.get());
}

Generation KeptSegments::first_within(uint64_t bytes) const {
  const uint64_t total = region_->node.commit_bytes.get();
  Generation from = bytes == 0 ? region_->reset.reusable_below.load() : 0;
  for (const Block& block : blocks_of(region_)) {
    const Generation tag = block.tag.load();
    if (block.commit_bytes_before.load() + bytes <= total) from = std::max(from, tag);
  }
  std::vector<Generation> kept = generations();
  const size_t count_max = std::min<uint64_t>(padded_share_max * bytes / region_.header().segment_bytes + 1,
                                              segments_max - region_.header().segments_cap - spare_places);
  return kept.size() > count_max ? std::max(from, above_all_but(kept, count_max)) : from;
}

// It stops at those that checkpoints have yet to pass, which a larger setting or a hold can then still keep.
// A hold keeps no more than the database's size, since a standby that is further behind does better to take another copy,
// and an archive another base.
void KeptSegments::give_up_needless() const {
  if (!is_node(region_)) return;
  NodeState& node = region_->node;
  const Generation end = region_->reset.reusable_below.load();
  Generation from = first_within(uint64_t{node_settings(region_).keep_kib} << 10);
  const auto heed = [&](Generation held, Incarnation holder) {
    if (held == 0 || held >= from || !region_.alive(holder)) return;
    const uint64_t database_bytes =
        uint64_t{region_->checkpoint.room.pages_wanted.load()} * region_.page_bytes();
    from = std::min(from, std::max(held, first_within(database_bytes)));
  };
  const Generation held_for_copy = node.held_from.load();
  heed(held_for_copy, node.holder.load());
  for (const auto& archiver : node.archivers) {
    const auto [holder, held] = archiver.load();
    heed(held, holder);
  }
  if (node.kept_from.raise(std::min(from, end))) reached("kept.moves_on");
}

bool KeptSegments::give_up_some() const {
  std::vector<Generation> kept = generations();
  if (kept.empty()) return false;
  reached("kept.given_up");
  region_->node.kept_from.raise(above_all_but(kept, kept.size() < few_segments ? 0 : kept.size() / 2));
  return true;
}

}  // namespace wharf
