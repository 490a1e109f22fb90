#include "store/free_space.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

// Fewer in a row would cost many writes, and more would leave short holes unused.
constexpr uint32_t metadata_blocks_in_a_row_min = 8;
constexpr uint32_t metadata_blocks_in_a_row_max = 16;

// The first bit from `from` on that is `value`, or else the number of bits.
uint32_t find_bit(ByteSpan bytes, uint32_t from, bool value) {
  for (; from < bytes.size() * 8; from = (from / 64 + 1) * 64) {
    const auto word = load<uint64_t>(&bytes[from / 64 * sizeof(uint64_t)]);
    if (const uint64_t hits = (value ? word : ~word) >> from % 64) return from + std::countr_zero(hits);
  }
  return bytes.size() * 8;
}

}  // namespace

SoundCopy read_bitmap_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                           uint64_t leaf, std::vector<Extent>& into) {
  if (!ref.is_stored()) return ref.is_empty() ? SoundCopy::first : SoundCopy::none;
  std::vector<char> bytes(grid.page_bytes);
  const SoundCopy sound =
      read_metadata_block(file, grid, ref.copies, 0, bytes, [&] { return digest_of(bytes) == ref.digest; });
  if (sound == SoundCopy::none) return sound;
  for (uint32_t first = find_bit(bytes, 0, true); first < blocks_per_leaf(grid);) {
    const uint32_t end = find_bit(bytes, first, false);
    into.push_back({static_cast<uint32_t>(leaf * blocks_per_leaf(grid) + first), end - first});
    first = find_bit(bytes, end, true);
  }
  return sound;
}

FreeSpace::FreeSpace(const MetadataSource& source, Root& root)
    : source_(source),
      grid_(source.grid),
      root_(root),
      last_end_(root.end),
      tree_(source, root.bitmap),
      free_(root.loose),
      usable_(free_) {
  usable_.add({root.end, UINT32_MAX - root.end});
}

void FreeSpace::avoid(Extent blocks) {
  avoided_.push_back(blocks);
  usable_.remove(blocks);
}

void FreeSpace::release(Extent blocks) {
  if (root_.has_inside(blocks)) free_.add(blocks);
}

void FreeSpace::release(Copies copies) {
  release(Extent{copies.first, 1});
  release(Extent{copies.second, 1});
}

Extent FreeSpace::blocks_of_leaf(uint64_t leaf) const {
  return {static_cast<uint32_t>(leaf * blocks_per_leaf(grid_)), blocks_per_leaf(grid_)};
}

void FreeSpace::open(uint64_t leaf) {
  if (unreadable_.contains(leaf) || !opened_.insert(leaf).second) return;
  const MetadataRef ref = tree_.ref_at({0, leaf});
  if (ref.is_empty()) return;
  reached("free_space.opens_a_leaf");
  std::vector<Extent> extents;
  const bool failed =
      caught([&] { read_bitmap_leaf(source_.file, grid_, ref, leaf, extents); }, Errc::io).has_value();
  source_.show_progress();
  if (failed) {
    source_.note_damage();
    unreadable_.insert(opened_.extract(leaf));
    return;
  }
  for (const Extent extent : extents) {
    if (extent.first == 0 || extent.end() > last_end_) continue;
    free_.add(extent);
    usable_.add(extent);
  }
  for (const Extent extent : avoided_) usable_.remove(extent);
  tree_.change({0, leaf}, true);
}

// Opens the lowest leaf that has so long an extent, if that leaf starts below the block.
bool FreeSpace::open_first_with(uint32_t count, uint64_t below_block) {
  std::optional<uint64_t> found;
  tree_.walk([&](MetadataTree::Position position, const MetadataRef& ref) {
    if (ref.most < count) return MetadataTree::Next::skip;
    if (position.level > 0 || opened_.contains(position.number) || unreadable_.contains(position.number))
      return MetadataTree::Next::descend;
    found = position.number;
    return MetadataTree::Next::stop;
  });
  if (!found || *found * blocks_per_leaf(grid_) >= below_block) return false;
  open(*found);
  return true;
}

// A whole hole, which lies past the end only if none before that is long enough.
std::optional<Extent> FreeSpace::find(uint32_t count) {
  for (;;) {
    const bool low = packing_ == Packing::low;
    const std::optional<Extent> hole = low ? usable_.lowest_with(count) : usable_.smallest_with(count);
    const bool is_inside = hole && hole->first + count <= root_.end;
    if ((is_inside && !low) || !open_first_with(count, is_inside ? hole->first : root_.end)) return hole;
  }
}

Extent FreeSpace::claim(std::optional<Extent> blocks) {
  if (!blocks)
    fail(Errc::no_space, source_.file.path(),
         "cannot grow: it is being shortened, or is as long as a file can be");
  if (blocks->end() > root_.end) {
    free_.add({root_.end, static_cast<uint32_t>(blocks->end() - root_.end)});
    root_.end = blocks->end();
  }
  usable_.remove(*blocks);
  return *blocks;
}

Extent FreeSpace::take(uint32_t count) {
  std::optional<Extent> hole = find(count);
  if (hole) hole->count = count;
  const Extent blocks = claim(hole);
  free_.remove(blocks);
  return blocks;
}

// It may give fewer than are wanted. Rather than split a long hole or lengthen the file, a checkpoint step's last few
// blocks go into the smallest holes, which nothing else would fill.
Extent FreeSpace::claim_for_metadata_blocks(size_t wanted) {
  const auto count = static_cast<uint32_t>(std::min<size_t>(wanted, metadata_blocks_in_a_row_max));
  std::optional<Extent> hole =
      find(packing_ == Packing::usual ? std::min(count, metadata_blocks_in_a_row_min) : 1);
  if (wanted == count && hole && hole->count >= group_pages_max) hole = find(1);
  while (packing_ == Packing::tight && hole && hole->count >= grid_.group_pages &&
         open_first_with(1, root_.end))
    hole = find(1);
  if (hole) hole->count = std::min(hole->count, count);
  return claim(hole);
}

uint32_t FreeSpace::take_block(size_t wanted, std::optional<uint32_t> apart_from) {
  for (size_t index = 0;; ++index) {
    if (index == claimed_.size()) {
      const Extent blocks = claim_for_metadata_blocks(wanted);
      for (uint32_t block = blocks.first; block < blocks.end(); ++block) claimed_.push_back(block);
    }
    const uint32_t block = claimed_[index];
    if (apart_from && share_a_sector(grid_, block, *apart_from)) continue;
    claimed_.erase(claimed_.begin() + static_cast<ptrdiff_t>(index));
    free_.remove({block, 1});
    return block;
  }
}

// All first copies come first, so that the two copies of a metadata block lie apart when many are written.
void FreeSpace::take_for_metadata_blocks(size_t count, std::vector<Copies>& into) {
  for (size_t left = count; left > 0; --left) into.push_back({take_block(count + left, std::nullopt), 0});
  for (size_t left = count; left > 0; --left) {
    Copies& copies = into[into.size() - left];
    copies.second = take_block(left, copies.first);
  }
}

std::vector<Extent> FreeSpace::last_extents() const {
  std::vector<Extent> extents = root_.loose;
  MetadataTree(source_, root_.bitmap).walk([&](MetadataTree::Position position, const MetadataRef& ref) {
    if (position.level == 0) read_bitmap_leaf(source_.file, grid_, ref, position.number, extents);
    source_.show_progress();
    return MetadataTree::Next::descend;
  });
  return ExtentSet(extents).extents();
}

// Free blocks at the end are in no list: the end is lowered past them.
uint32_t FreeSpace::next_end() const {
  const std::optional<Extent> last = free_.last();
  return last && last->end() == root_.end ? last->first : root_.end;
}

std::vector<Extent> FreeSpace::loose_extents() const {
  std::vector<Extent> loose;
  const uint32_t end = next_end();
  uint64_t from = 0;
  for (const uint64_t leaf : refilled_) {
    free_.append_between(from, std::min(blocks_of_leaf(leaf).first, end), loose);
    from = blocks_of_leaf(leaf).end();
  }
  free_.append_between(from, end, loose);
  return loose;
}

// So that the end can be lowered past all of it.
void FreeSpace::open_the_free_tail() {
  for (uint64_t leaf = (root_.end - 1) / blocks_per_leaf(grid_);; --leaf) {
    open(leaf);
    if (next_end() > blocks_of_leaf(leaf).first) return;
  }
}

void FreeSpace::plan() {
  if (packing_ == Packing::low) open_the_free_tail();
  for (;;) {
    for (const Copies copies : tree_.take_dropped()) release(copies);
    const std::vector<Extent> loose = loose_extents();
    if (loose.empty() || (loose.size() <= loose_extents_max(grid_) && !sometimes("free_space.fills_bitmap")))
      return;
    std::set<uint64_t> leaves;
    for (const Extent extent : loose) {
      for (uint64_t block = extent.first; block < extent.end();
           block = blocks_of_leaf(*leaves.rbegin()).end())
        leaves.insert(block / blocks_per_leaf(grid_));
    }
    std::erase_if(leaves, [&](uint64_t leaf) { return unreadable_.contains(leaf); });
    if (leaves.empty()) {
      if (loose.size() <= loose_extents_max(grid_)) return;
      fail(Errc::io, source_.file.path(), "both copies of part of its bitmap of free blocks are unreadable; ",
           "check the disk, and salvage the database if this lasts");
    }
    // The opened leaves go back first. If that is enough, what was just released stays at hand.
    const auto is_open = [&](uint64_t leaf) { return opened_.contains(leaf); };
    if (std::ranges::any_of(leaves, is_open)) std::erase_if(leaves, std::not_fn(is_open));
    for (const uint64_t leaf : leaves) {
      open(leaf);
      if (unreadable_.contains(leaf)) continue;
      refilled_.insert(leaf);
      tree_.change({0, leaf});
    }
  }
}

void FreeSpace::write(const MetadataTree::Place& place) {
  root_.loose = loose_extents();
  root_.end = next_end();
  const auto encode = [&](uint64_t leaf, MutableBytes bytes) {
    const Extent range = blocks_of_leaf(leaf);
    std::vector<Extent> extents;
    free_.append_between(range.first, std::min<uint64_t>(range.end(), root_.end), extents);
    MetadataRef ref;
    for (const Extent extent : extents) {
      for (uint64_t bit = extent.first - range.first; bit < extent.end() - range.first; ++bit)
        bytes[bit / 8] = static_cast<char>(bytes[bit / 8] | 1 << bit % 8);
      ref.most = std::max<uint64_t>(ref.most, extent.count);
      ref.total += extent.count;
    }
    ref.digest = digest_of(bytes);
    return ref;
  };
  root_.bitmap = tree_.write(encode, place);
}

}  // namespace wharf
