#include "lmdb/handles.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

// The unnamed database always exists, so it takes an order when it is first written with one.
Family::Seen look_up(MDB_txn& txn, const Handle& handle) {
  Snapshot& snapshot = txn.reading();
  const bool is_unnamed = handle.name.empty();
  const unsigned wanted = handle.order;
  const std::optional<Table> table = snapshot.find_table(handle.name);
  if (!table && is_unnamed && txn.read_only) return {"", {}, wanted};
  const unsigned stored = read_order(snapshot, handle.name);
  if (!table || (!is_unnamed && stored != wanted)) {
    refuse(MDB_BAD_DBI, "\"" + handle.name + "\" was dropped, or is newer than this transaction");
  }
  if (wanted == 0 || wanted == stored) return {handle.name, *table, stored};
  txn.await_durable();
  if (stored != 0 || snapshot.scan(*table).first()) {
    refuse(MDB_INCOMPATIBLE, "the unnamed database was created with another key order");
  }
  if (!txn.read_only) save_order(txn.writing(), "", wanted);
  return {"", *table, wanted};
}

}  // namespace

View MDB_txn::view(MDB_dbi dbi) {
  const Handle& open = handle(dbi);
  reading();
  auto seen = family.views.find(dbi);
  if (seen == family.views.end()) seen = family.views.emplace(dbi, look_up(*this, open)).first;
  if (seen->second.name != open.name) {
    refuse(MDB_BAD_DBI, "the handle of \"" + seen->second.name + "\" was closed during this transaction");
  }
  return {open.name, seen->second.table, seen->second.order};
}

void lmdb::add_opener(MDB_txn& txn, MDB_dbi dbi) {
  std::vector<const MDB_txn*>& openers = txn.env.handles[dbi].openers;
  if (std::ranges::find(openers, &txn) != openers.end()) return;
  txn.opened_handles.push_back(dbi);
  openers.push_back(&txn);
}

void lmdb::commit_handles(MDB_txn& txn) {
  if (txn.opened_handles.empty()) return;
  const std::lock_guard lock(txn.env.handles_mutex);
  for (const MDB_dbi dbi : txn.opened_handles) {
    std::vector<const MDB_txn*>& openers = txn.env.handles[dbi].openers;
    if (std::ranges::find(openers, &txn) == openers.end()) continue;
    if (txn.parent == nullptr) {
      openers.clear();
    } else {
      add_opener(*txn.parent, dbi);
      std::erase(openers, &txn);
    }
  }
}

void lmdb::abort_handles(MDB_txn& txn) noexcept {
  txn.family.views.clear();
  if (txn.opened_handles.empty()) return;
  const std::lock_guard lock(txn.env.handles_mutex);
  for (const MDB_dbi dbi : txn.opened_handles) {
    Handle& handle = txn.env.handles[dbi];
    if (std::erase(handle.openers, &txn) != 0 && handle.openers.empty()) handle.open = false;
  }
  txn.opened_handles.clear();
}

void mdb_dbi_close(MDB_env* env, MDB_dbi dbi) {
  PASS_ON_IF_REAL(mdb_dbi_close, env, dbi);
  if (env == nullptr || dbi <= unnamed_dbi || dbi >= env->handles.size()) return;
  const InCall in_call;
  const std::lock_guard lock(env->handles_mutex);
  env->handles[dbi].open = false;
  env->handles[dbi].openers.clear();
}
