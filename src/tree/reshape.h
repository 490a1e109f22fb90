// The changes that move rows between nodes: compaction, splits, sharing with siblings, and merges.
//
// All of them copy out a window of neighbouring nodes, cut the entries into one more, as many or one
// fewer, write those, and replace the window's separators in the parent. A root keeps its page: it splits
// by moving its entries down into two new children, and takes in its only child when one is left.
#pragma once

#include "tree/path.h"

namespace wharf::tree {

// The most nodes that one insert or one rebalance edits in a tree of that depth.
constexpr uint32_t reshape_pages_max(uint32_t depth) {
  return 2 * depth + 2;
}

// Inserts a row at the path's place, when NodeEditor::try_insert could not. The path may be cleared.
void insert_with_reshape(PageEditor& pages, Path& path, std::string_view key, const Payload& payload);

// Whether a leaf holds so little that rebalance looks at its siblings.
bool is_thin(uint32_t used_bytes, uint32_t capacity);

// Merges the path's leaf away, after it has shrunk, if its siblings have room. The path may be cleared.
void rebalance(PageEditor& pages, Path& path);

// Whether the separator below a leaf is more than the start of its first key, and so is part of a key that
// has been erased.
bool has_stale_separator(const Node& leaf, std::string_view separator);
// Replaces the separator below the path's leaf, if it is stale. The path may be cleared.
void renew_separator(PageEditor& pages, Path& path);

// Leaves the path on a leaf below a branch that covers `key`, which the tree lacks, and whose rows are all before it. False
// if the tree has no row before the key, or would be that one leaf.
bool end_leaf_before(PageEditor& pages, Path& path, std::string_view key);

// Makes a page the next leaf after the path's, which covers all its keys and is past its own last row. It edits neither
// leaf. The path is cleared.
void attach_leaf(PageEditor& pages, Path& path, std::string_view first_key, PageId leaf);

// Takes the path's leaf, which is below a branch, out of the tree without editing or freeing it. The path is cleared.
void detach_leaf(PageEditor& pages, Path& path);

// Frees up to `count` siblings after the path's leaf without reading them, and so without their large values. Returns
// whether it has freed any. Then the path is cleared.
bool drop_leaves_after(PageEditor& pages, Path& path, uint32_t count);

}  // namespace wharf::tree
