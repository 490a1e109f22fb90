#include "lmdb/temporary.h"

#include "api/state.h"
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

// The engine keeps the log of a deleted file, which may have been moved to another disk. This one holds no row.
// A new database may want these names, so they go under the lock that files/log_file.h asks of a remover.
void remove_side_files(const Database& database) {
  unrecorded("the database is gone", [&] {
    const FileSet& files = Database::State::engine_behind(database).pager().files();
    const platform::File& log = files.side().log();
    if (!log.try_lock(0, 2, platform::LockKind::exclusive)) return;
    unrecorded("the database is gone", [&] {
      if (log.has_its_name()) SideFiles::remove(files.path(), files.side().log_suffix());
    });
    log.unlock(0, 2);
  });
}

void move_to_scratch(MDB_env& env) {
  const Location location = env.scratch_folder.emplace(temporary_folder_or(env.files->folder())).hide();
  Database& database = env.scratch_database.emplace(Database::State::open(location, engine_options()));
  prepare(database.begin_exclusive(), env.map_bytes);
  remove_side_files(*env.database.exchange(&database));
}

}  // namespace

void move_if_temporary(MDB_env& env) {
  if (!env.is_unused) return;
  const std::lock_guard lock(env.handles_mutex);
  if (!env.is_unused) return;
  Snapshot snapshot = env.opened().snapshot();
  if (!is_as_new(snapshot)) {
    env.is_unused = false;
  } else if (is_temporary(env)) {
    move_to_scratch(env);
    env.is_unused = false;
  }
}

void discard_if_temporary(MDB_env& env) {
  if (env.is_unused && is_temporary(env)) remove_side_files(env.opened());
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
