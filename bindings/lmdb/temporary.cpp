#include "lmdb/temporary.h"

#include "lmdb/cluster_wait.h"
#include "lmdb/engine_options.h"
#include "lmdb/prepare.h"

namespace wharf::lmdb {
namespace {

// A file that was written through the APIs of 0.2.0 has no count of commits, so this takes a look at the rows too.
bool is_as_new(Snapshot& snapshot) {
  return last_transaction_id(snapshot) == 0 && holds_nothing(snapshot);
}

// The rows are looked at last, when nobody can add any.
bool is_temporary(MDB_env& env) {
  if (!env.files->is_deleted() || env.opened().attachments().size() != 1) return false;
  Snapshot snapshot = env.opened().snapshot();
  return is_as_new(snapshot);
}

// The deleted file holds no row, so a log that has to stay costs only its room.
void try_remove_side_files(Database& database) {
  guarded([&] { remove_side_files(database); });
}

void move_to_scratch(MDB_env& env) {
  ScratchFolder& folder = env.scratch_folder.emplace(temporary_folder_or(env.files->folder()));
  Database& database = env.scratch_database.emplace(folder.hide(engine_options()).open());
  prepare(database.begin_exclusive(), env.map_bytes);
  try_remove_side_files(*env.database.exchange(&database));
}

}  // namespace

void move_if_temporary(MDB_env& env) {
  if (!env.is_unused) return;
  const std::lock_guard lock(env.handles_mutex);
  if (!env.is_unused) return;
  Snapshot snapshot = timely_snapshot(env.opened());
  if (!is_as_new(snapshot)) {
    env.is_unused = false;
  } else if (is_temporary(env)) {
    move_to_scratch(env);
    env.is_unused = false;
  }
}

void discard_if_temporary(MDB_env& env) {
  if (env.is_unused && is_temporary(env)) try_remove_side_files(env.opened());
}

// It began with no rows, so all that it sees is what it wrote.
void commit_after_move(MDB_env& env, Transaction& transaction) {
  Transaction moved = env.opened().begin_exclusive();
  if (!is_as_new(moved)) refuse(MDB_BAD_TXN, "its environment was deleted, and another has committed since");
  for (const std::string& name : transaction.table_names()) {
    const Table table = moved.create_table(name);
    for (const auto [key, value] : transaction.scan(*transaction.find_table(name)))
      moved.put(table, key, value);
  }
  moved.commit();
}

}  // namespace wharf::lmdb
