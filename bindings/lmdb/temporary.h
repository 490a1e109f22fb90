// Programs such as Knot DNS get a temporary environment by deleting a new one as soon as it is open. Wharf
// refuses commits to a deleted file, since they would be lost. Here that is the aim, so it moves to files
// that have no name.
#pragma once

#include "lmdb/environment.h"

namespace wharf::lmdb {

void move_if_temporary(MDB_env& env);
// For one that is closed before it has moved.
void discard_if_temporary(MDB_env& env);
// For a transaction that began before the move.
void commit_after_move(MDB_env& env, Transaction& transaction);

}  // namespace wharf::lmdb
