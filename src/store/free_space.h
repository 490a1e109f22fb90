// Which blocks of the main file are free.
//
// A root lists a few hundred free extents itself, the *loose* ones. The rest are in the *bitmap*, a tree of
// metadata blocks whose leaves have a bit for each block. In a leaf's reference, `most` is the length of its longest
// free extent, and `total` the number of its free blocks, so a search reads no leaf in vain.
//
// A writer starts with the loose extents. When none will do, it *opens* a leaf: that leaves the bitmap, and
// its extents become loose. If more are loose in the end than a root can list, leaves are filled again.
// So a small file has no bitmap, and a small change to a large one seldom touches it.
#pragma once

#include <deque>
#include <set>

#include "store/root.h"

namespace wharf {

inline uint32_t blocks_per_leaf(const Grid& grid) {
  return grid.page_bytes * 8;
}

// Appends the leaf's free extents. A lost leaf has none, so its blocks are never used again.
SoundCopy read_bitmap_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                           uint64_t leaf, std::vector<Extent>& into);

// The free blocks of one root, as they become those of the next.
class FreeSpace {
 public:
  enum class Packing {
    usual,  // the smallest hole that fits; metadata blocks go side by side, so that they take few writes
    tight,  // the same, but metadata blocks leave every hole that would hold an image, if they can
    low,    // the lowest blocks that fit
  };

  // It keeps the `end`, the `bitmap` and the `loose` extents of `root`, which starts as the last one.
  FreeSpace(const MetadataSource& source, Root& root);

  void set_packing(Packing packing) { packing_ = packing; }
  void avoid(Extent blocks);  // they stay free, and are not taken

  // These two raise the end if they must, and throw Errc::no_space if they cannot.
  Extent take(uint32_t count);
  void take_for_metadata_blocks(size_t count, std::vector<Copies>& into);

  // For blocks that the last root reaches and the next does not. Only the root after that can take them.
  void release(Extent blocks);
  void release(Copies copies);

  MetadataTree& tree() { return tree_; }
  void open(uint64_t leaf);                  // unless the disk cannot read it: then it stays as it is
  std::vector<Extent> last_extents() const;  // all that the last root has free, in order

  // Decides which leaves the next root needs. Call it again after each take or release.
  void plan();
  void write(const MetadataTree::Place& place);

 private:
  Extent blocks_of_leaf(uint64_t leaf) const;
  bool open_first_with(uint32_t count, uint64_t below_block);
  std::optional<Extent> find(uint32_t count);
  Extent claim(std::optional<Extent> blocks);
  Extent claim_for_metadata_blocks(size_t wanted);
  uint32_t take_block(size_t wanted, std::optional<uint32_t> apart_from);
  uint32_t next_end() const;
  std::vector<Extent> loose_extents() const;
  void open_the_free_tail();

  const MetadataSource& source_;
  const Grid& grid_;
  Root& root_;
  uint32_t last_end_;
  MetadataTree tree_;
  Packing packing_ = Packing::usual;
  ExtentSet free_;    // in the next root, but for the leaves that were not opened
  ExtentSet usable_;  // of those, what was free in the last root too; and all past the end
  std::vector<Extent> avoided_;
  std::deque<uint32_t> claimed_;  // for metadata blocks: no longer usable, and still free
  std::set<uint64_t> opened_;
  std::set<uint64_t> unreadable_;
  std::set<uint64_t> refilled_;  // the opened leaves that go back into the bitmap
};

}  // namespace wharf
