#include "lmdb/temporary.h"

#include "api/state.h"
#include "lmdb/prepare.h"

namespace wharf::lmdb {
namespace {

// The APIs of 0.2.0 count no commits, so it takes a look at the rows too.
bool is_as_new(Snapshot& snapshot) {
  return last_transaction_id(snapshot) == 0 && holds_nothing(snapshot);
}

void move_to_scratch(MDB_env& env) {
  const Location location = env.scratch_folder.emplace(std::filesystem::temp_directory_path()).hide();
  Database& database = env.scratch_database.emplace(
      Database::State::open(location, {.timeout = std::chrono::nanoseconds::max()}));
  prepare(database.begin_exclusive(), env.map_bytes);
  env.database = &database;
}

}  // namespace

void move_if_temporary(MDB_env& env) {
  if (!env.is_unused) return;
  const std::lock_guard lock(env.handles_mutex);
  if (!env.is_unused) return;
  Snapshot snapshot = env.opened().snapshot();
  if (!is_as_new(snapshot)) {
    env.is_unused = false;
  } else if (env.files->is_deleted() && env.opened().attachments().size() == 1) {
    move_to_scratch(env);
    env.is_unused = false;
  }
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
