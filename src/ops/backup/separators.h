// A separator is the start of the first key above it, until that key is erased. A backup then gives its copy
// of the branch another, made from a key that is still there.
#pragma once

#include <optional>

#include "tree/path.h"

namespace wharf::ops {

// If the branch has such separators, overwrites `body` with a branch that divides the same children by others.
void replace_stale_separators(PageReader& pages, const tree::Node& branch, MutableBytes body);

// The key at which a walk of that child starts. Only a tree that is being freed can have none.
std::optional<std::string> edge_key(PageReader& pages, const tree::Node& branch, uint32_t child,
                                    tree::Direction direction);
// The shortest key above that one which has so many of its first bytes.
std::string separator_above(const std::string& key, size_t prefix_bytes);

}  // namespace wharf::ops
