// An array of metadata blocks, the *leaves*, that is changed by copying.
//
// An *metadata block* is a block of references to the metadata blocks one level down, so a leaf's number spells the way
// to it. To change a leaf is to write it and the few metadata blocks above it to free blocks. The cost therefore
// follows the number of changed leaves, and hardly the length of the array.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "store/metadata_block.h"

namespace wharf {

// What a root holds of one tree.
struct TreeTop {
  MetadataRef metadata_block;
  uint64_t height = 0;  // levels of metadata blocks. At 0 the top is leaf 0
};

// An metadata block has 2 to the power of this many references.
inline uint32_t index_bits(const Grid& grid) {
  return std::countr_zero(grid.page_bytes / sizeof(MetadataRef));
}

// The most metadata blocks that a tree with that many leaves has: in all, and on the way to one leaf.
uint64_t tree_metadata_blocks(const Grid& grid, uint64_t leaves);
uint32_t path_metadata_blocks(const Grid& grid, uint64_t leaves);

// If the metadata block is lost, so is each reference in `into`.
SoundCopy read_index_block(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                           std::vector<MetadataRef>& into);

// Finds leaves for a reader. It remembers metadata blocks by their digests, so after a new root it reads only
// those that have changed, and only when it needs them. For one thread at a time.
class LeafFinder {
 public:
  LeafFinder(const platform::File& file, const Grid& grid) : file_(file), grid_(grid) {}

  MetadataRef find(const TreeTop& top, uint64_t leaf);
  void set_frugal(bool is_frugal) {  // then it remembers only a few
    if (std::exchange(is_frugal_, is_frugal) != is_frugal) levels_.clear();
  }

 private:
  struct Index {
    uint64_t digest = 0;
    std::vector<MetadataRef> refs;
  };

  const platform::File& file_;
  Grid grid_;
  bool is_frugal_ = false;
  std::vector<std::vector<Index>> levels_;
};

// What the trees of one root are read with.
struct MetadataSource {
  const platform::File& file;
  Grid grid;
  std::function<void()> show_progress = [] {};
  std::function<void()> note_damage = [] {};  // a metadata block's first copy has proved bad
  bool mends = true;  // whether a metadata block whose first copy proves bad is written again
};

// One root's tree, and the changes that the next root makes to it. The leaves' bytes are the caller's matter.
class MetadataTree {
 public:
  struct Position {
    uint32_t level = 0;  // 0 for a leaf
    uint64_t number = 0;
    auto operator<=>(const Position&) const = default;  // NOLINT(modernize-use-nullptr): it misreads this
  };

  MetadataTree(const MetadataSource& source, const TreeTop& top) : source_(source), top_(top) {}

  // These two give the references as the last `write` left them.
  MetadataRef ref_at(Position position);
  // Goes through those that are not empty, in order, each before those below it.
  enum class Next { descend, skip, stop };
  void walk(const std::function<Next(Position, const MetadataRef&)>& visit);

  // The metadata block will be written again, or left out if it is a leaf and is `empty`.
  void change(Position position, bool empty = false);
  void give_up(uint64_t leaf,
               const MetadataRef& stand_in);  // which has no copies. The leaf must have a parent
  void cover(uint64_t leaf);                  // makes the tree high enough to have it
  uint64_t leaves_max() const { return uint64_t{1} << bits_ * top_.height; }  // at this height
  bool is_changed(Position position) const { return changed_.contains(position); }
  size_t changed_count() const { return changed_.size(); }
  // The copies of the metadata blocks that were changed since the last call, which the next root does not reach.
  std::vector<Copies> take_dropped() { return std::exchange(dropped_, {}); }

  size_t count_metadata_blocks_to_write();
  // `encode` fills a leaf's zeroed block, and returns its reference but for the copies. `place` gives those.
  using Encode = std::function<MetadataRef(uint64_t leaf, MutableBytes)>;
  using Place = std::function<Copies(ByteSpan)>;
  TreeTop write(const Encode& encode, const Place& place);

 private:
  Position parent_of(Position child) const { return {child.level + 1, child.number >> bits_}; }
  Position child_of(Position parent, size_t slot) const {
    return {parent.level - 1, parent.number << bits_ | slot};
  }
  MetadataRef& entry_for(Position position);
  std::vector<MetadataRef>& index_at(Position position);
  bool walk_from(Position position, const std::function<Next(Position, const MetadataRef&)>& visit);

  const MetadataSource& source_;
  uint32_t bits_ = index_bits(source_.grid);
  TreeTop top_;
  std::map<Position, std::vector<MetadataRef>> indexes_;  // that have been read
  std::map<Position, bool> changed_;                      // and whether each is empty. Leaves come first
  std::vector<Copies> dropped_;
};

}  // namespace wharf
