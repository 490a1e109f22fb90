// The nodes from a root down to one leaf, held in memory.
#pragma once

#include <array>
#include <string_view>

#include "tree/node.h"

namespace wharf::tree {

enum class Direction { forward, backward };

struct Step : HeldNode {
  uint32_t index;  // of the child taken, or in the leaf of a row
};

class Path {
 public:
  Path(PageReader& pages, PageId root) : pages_(&pages), root_(root) {}

  // Goes to the leaf that covers `key`, and to the first row there that is not less than it, which may be
  // one past the last. Returns whether that row has the key. It reads only nodes that it does not hold.
  bool seek(std::string_view key);
  // Goes to where a walk in that direction starts. A backward one starts one past the last row.
  void seek_start(Direction direction);
  // Goes to where the walk starts in the next leaf. If there is none, stays and returns false.
  bool step_leaf(Direction direction);
  // Lets go of every node. Needed after the tree's shape has changed.
  void clear();

  bool is_at_leaf_of(std::string_view key) const {
    return depth_ != 0 && leaf_ends_after(key) && !leaf_begins_after(key);
  }
  PageId root() const { return root_; }
  uint32_t depth() const { return depth_; }
  Step& operator[](uint32_t depth) { return steps_[depth]; }
  Step& leaf() { return steps_[depth_ - 1]; }
  const Step& leaf() const { return steps_[depth_ - 1]; }
  // Whether the node at that depth is the last of its level.
  bool on_right_edge(uint32_t depth) const;
  bool leaf_ends_after(std::string_view key) const;  // by the range of keys that it covers
  uint32_t descents() const { return descents_; }    // how many seeks could not stay in the leaf

 private:
  bool leaf_begins_after(std::string_view key) const;
  void hold_root();
  void hold_child_of(uint32_t depth);
  void descend_to_start(uint32_t depth, Direction direction);

  PageReader* pages_;
  PageId root_;
  uint32_t depth_ = 0;  // 0 unless the steps lead all the way to a leaf
  uint32_t held_ = 0;
  uint32_t descents_ = 0;
  std::array<Step, depth_max> steps_;
};

}  // namespace wharf::tree
