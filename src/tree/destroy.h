// Frees a tree from its right edge. What is left after each chunk is a tree with the same root, except that
// branches on that edge may have a single child. Freed nodes are not edited, and if the tree never held a
// large value its leaves are not even read. Below a node that cannot be read, it leaves leaks (leaks.h).
#pragma once

#include "base/page.h"

namespace wharf::tree {

// Frees a part of a tree that nothing will read again: at least one node or large value, and at most
// about `frees_max` or what pages_left() allows. Returns true once all is freed, the root too.
bool destroy_chunk(PageEditor& pages, PageId root, uint32_t frees_max = 256);

}  // namespace wharf::tree
