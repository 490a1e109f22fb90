// Gives a restored file's branches separators that fit their children.
//
// A backup may hold no separator that an erased key has left, so a full one replaces those (separators.h). An increment
// would have to read every child of a branch to do the same. It stores the branch *bare* instead, with numbers for keys.
// And a replaced separator can be wrong for a leaf that has changed since, though the branch has not.
#pragma once

#include "ops/backup/backup_chain.h"
#include "store/whole_file.h"
#include "tree/node.h"

namespace wharf::ops {

void copy_bare(const PageReader& pages, const tree::Node& branch, MutableBytes body);

// `file` has all the chain's pages. It reads the branches, and the leaves beside each separator that is in doubt.
void mend_branches(WholeFile& file, const BackupChain& chain, const std::string& path, Meter& meter);

}  // namespace wharf::ops
