// The count of commits that the drop-in for LMDB gives out as its transaction id.
//
// Programs keep what they have read until that id moves, so every program's commit must move it. It is a counter
// in the drop-in's table of notes, and a database that lacks that row has no count.
#pragma once

#include "wharf/wharf.h"

namespace wharf::txn {

inline constexpr Bytes commit_count_table = "__lmdb__";
inline constexpr Bytes commit_count_key = "commits";

}  // namespace wharf::txn
