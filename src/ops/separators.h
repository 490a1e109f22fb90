// A separator is the start of the first key above it, until that key is erased. A backup then gives its copy
// of the branch another, made from a key that is still there.
#pragma once

#include "tree/node.h"

namespace wharf::ops {

// If the branch has such separators, overwrites `body` with a branch that divides the same children by others.
// Returns the newest stamp among the pages below it that decided the result.
LogPosition replace_stale_separators(PageReader& pages, const tree::Node& branch, MutableBytes body);

}  // namespace wharf::ops
