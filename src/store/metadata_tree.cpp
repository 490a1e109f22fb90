#include "store/metadata_tree.h"

#include "base/hooks.h"
#include "store/part.h"

namespace wharf {

uint64_t tree_metadata_blocks(const Grid& grid, uint64_t leaves) {
  return leaves <= 1 ? leaves : leaves + tree_metadata_blocks(grid, ((leaves - 1) >> index_bits(grid)) + 1);
}

uint32_t path_metadata_blocks(const Grid& grid, uint64_t leaves) {
  return leaves <= 1 ? 1 : 1 + path_metadata_blocks(grid, ((leaves - 1) >> index_bits(grid)) + 1);
}

SoundCopy read_index_block(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                           std::vector<MetadataRef>& into) {
  into.assign(size_t{1} << index_bits(grid), {});
  if (ref.is_empty()) return SoundCopy::first;
  const MutableBytes bytes(reinterpret_cast<char*>(into.data()), grid.page_bytes);
  const auto is_sound = [&] { return digest_of(bytes) == ref.digest; };
  const SoundCopy sound =
      ref.is_stored() ? read_metadata_block(file, grid, ref.copies, 0, bytes, is_sound) : SoundCopy::none;
  if (sound == SoundCopy::none) std::ranges::fill(into, MetadataRef::lost());
  return sound;
}

MetadataRef LeafFinder::find(const TreeTop& top, uint64_t leaf) {
  // For each level. With pages of 4 KiB, that is 1 MiB for each reader, and covers 180 GB of the map.
  constexpr size_t remembered_indexes_max = 256, remembered_if_frugal = 2;
  const uint32_t bits = index_bits(grid_);
  MetadataRef ref = leaf >> bits * top.height == 0 ? top.metadata_block : MetadataRef{};
  if (levels_.size() < top.height) levels_.resize(top.height);
  for (uint64_t level = top.height; level > 0 && ref.is_stored(); --level) {
    std::vector<Index>& remembered = levels_[level - 1];
    const size_t slot = (leaf >> bits * level) % (is_frugal_ ? remembered_if_frugal : remembered_indexes_max);
    if (remembered.size() <= slot) remembered.resize(slot + 1);
    Index& index = remembered[slot];
    if (index.digest != ref.digest || index.digest == 0) {
      index.digest = 0;
      if (read_index_block(file_, grid_, ref, index.refs) != SoundCopy::none) index.digest = ref.digest;
    }
    ref = index.refs[(leaf >> bits * (level - 1)) & (index.refs.size() - 1)];
  }
  return ref;
}

// For a position that the tree is high enough to have.
MetadataRef& MetadataTree::entry_for(Position position) {
  if (position.level == top_.height) return top_.metadata_block;
  return index_at(parent_of(position))[position.number % (uint64_t{1} << bits_)];
}

std::vector<MetadataRef>& MetadataTree::index_at(Position position) {
  if (const auto found = indexes_.find(position); found != indexes_.end()) return found->second;
  std::vector<MetadataRef> refs;
  const SoundCopy sound = read_index_block(source_.file, source_.grid, entry_for(position), refs);
  source_.show_progress();
  if (sound != SoundCopy::first) source_.note_damage();
  if (sound == SoundCopy::second && source_.mends) change(position);
  return indexes_[position] = std::move(refs);
}

MetadataRef MetadataTree::ref_at(Position position) {
  return position.number >> bits_ * (top_.height - position.level) == 0 ? entry_for(position) : MetadataRef{};
}

void MetadataTree::walk(const std::function<Next(Position, const MetadataRef&)>& visit) {
  walk_from({static_cast<uint32_t>(top_.height), 0}, visit);
}

bool MetadataTree::walk_from(Position position,
                             const std::function<Next(Position, const MetadataRef&)>& visit) {
  const MetadataRef ref = entry_for(position);
  const Next next = ref.is_empty() ? Next::skip : visit(position, ref);
  if (next != Next::descend || position.level == 0 || ref.digest == MetadataRef::lost().digest)
    return next != Next::stop;
  const std::vector<MetadataRef>& refs = index_at(position);
  for (size_t slot = 0; slot < refs.size(); ++slot) {
    if (!refs[slot].is_empty() && !walk_from(child_of(position, slot), visit)) return false;
  }
  return true;
}

// Until it is written, the new top has the old one's figures and no copies, so that a walk goes through it.
void MetadataTree::cover(uint64_t leaf) {
  while (leaf >> bits_ * top_.height != 0) {
    reached("metadata_blocks.tree_grows");
    const Position position{static_cast<uint32_t>(++top_.height), 0};
    indexes_[position].resize(size_t{1} << bits_);
    indexes_[position][0] = top_.metadata_block;
    top_.metadata_block.copies = {};
    changed_[position] = false;
  }
}

void MetadataTree::change(Position position, bool empty) {
  cover(position.number << bits_ * position.level);
  const MetadataRef old = entry_for(position);
  if (!changed_.insert_or_assign(position, empty).second) return;
  if (old.is_stored()) dropped_.push_back(old.copies);
  if (position.level < top_.height) change(parent_of(position));
}

void MetadataTree::give_up(uint64_t leaf, const MetadataRef& stand_in) {
  change({0, leaf});
  changed_.erase({0, leaf});
  entry_for({0, leaf}) = stand_in;
}

size_t MetadataTree::count_metadata_blocks_to_write() {
  size_t count = 0;
  for (auto& [position, empty] : changed_) {
    if (position.level > 0) {
      const std::vector<MetadataRef>& refs = index_at(position);
      empty = true;
      for (size_t slot = 0; slot < refs.size() && empty; ++slot) {
        const auto child = changed_.find(child_of(position, slot));
        empty = child == changed_.end() ? refs[slot].is_empty() : child->second;
      }
    }
    count += empty ? 0 : 1;
  }
  return count;
}

TreeTop MetadataTree::write(const Encode& encode, const Place& place) {
  std::vector<char> bytes(source_.grid.page_bytes);
  for (const auto& [position, empty] : changed_) {
    MetadataRef ref;
    if (!empty && position.level == 0) {
      std::ranges::fill(bytes, '\0');
      ref = encode(position.number, bytes);
    } else if (!empty) {
      const std::vector<MetadataRef>& refs = indexes_.at(position);
      std::memcpy(bytes.data(), refs.data(), bytes.size());
      ref.digest = digest_of(bytes);
      for (const MetadataRef& below : refs) {
        ref.most = std::max(ref.most, below.is_stored() || below.is_empty() ? below.most : UINT64_MAX);
        ref.total += below.total;
      }
    }
    if (!empty) ref.copies = place(bytes);
    entry_for(position) = ref;
    source_.show_progress();
  }
  changed_.clear();
  return top_;
}

}  // namespace wharf
