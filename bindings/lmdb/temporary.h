// Programs such as Knot DNS get a temporary environment by deleting a new one as soon as it is open. Wharf
// refuses commits to a deleted file, since they would be lost. Here that is the aim, so it moves to files
// that have no name.
#pragma once

#include "lmdb/environment.h"

namespace wharf::lmdb {

void move_if_temporary(MDB_env& env);
// For a transaction that began before the move.
void commit_after_move(MDB_env& env, Transaction& transaction);

// A child cannot open a deleted database again, so a new environment moves before a fork too, until it is closed.
void move_before_forks(MDB_env& env);
void stop_moving(MDB_env& env);

}  // namespace wharf::lmdb
