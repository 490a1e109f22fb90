// The mdb_txn_ functions.
#include "lmdb/transaction.h"

#include <cstring>

using namespace wharf;
using namespace wharf::lmdb;

namespace {

void start_reading(MDB_txn& txn) {
  txn.family.reader = &txn.family.snapshot.emplace(txn.env.opened().snapshot());
}

// It starts from commits that may still be on their way to the disk, so that writers share flushes.
void start_writing(MDB_txn& txn) {
  txn.family.reader = &txn.family.transaction.emplace(txn.env.opened().begin_exclusive(Sees::ordered));
}

MDB_txn* begin_nested(MDB_txn& parent, bool read_only) {
  if (read_only || parent.read_only) refuse(EINVAL, "only write transactions nest");
  auto txn = std::make_unique<MDB_txn>(&parent);
  txn->savepoint = parent.writing().savepoint();
  return parent.child = txn.release();
}

MDB_txn* begin(MDB_env& env, bool read_only) {
  auto txn = std::make_unique<MDB_txn>(env, read_only);
  (read_only ? start_reading : start_writing)(*txn);
  return txn.release();
}

void close_cursors(MDB_txn& txn) {
  while (!txn.closed_with_it.empty()) mdb_cursor_close(txn.closed_with_it.back());
}

void close_opened_handles(MDB_txn& txn) {
  for (const MDB_dbi dbi : txn.opened_handles) mdb_dbi_close(&txn.env, dbi);
  txn.opened_handles.clear();
}

void commit_nested(MDB_txn& txn, MDB_txn& parent) {
  txn.writing();
  parent.wrote |= txn.wrote;
  parent.opened_handles.insert(parent.opened_handles.end(), txn.opened_handles.begin(),
                               txn.opened_handles.end());
  parent.child = nullptr;
}

void commit_outermost(MDB_txn& txn) {
  Transaction& transaction = txn.writing();
  const bool saves_order = txn.wrote && txn.env.unnamed_order_unsaved;
  if (saves_order) txn.env.save_order(transaction, "", txn.handle(unnamed_dbi).order);
  if (txn.wrote) transaction.add(*txn.env.notes, commit_count_key, 1);
  transaction.commit();
  if (saves_order) txn.env.unnamed_order_unsaved = false;
}

void roll_back(MDB_txn& txn) {
  Family& family = txn.family;
  family.reserved.reset();
  family.appended = {};
  if (txn.parent != nullptr) {
    txn.parent->child = nullptr;
    const bool was_doomed = std::exchange(txn.parent->doomed, true);  // in case the writes are not undone
    family.transaction->rollback_to(txn.savepoint);
    txn.parent->doomed = was_doomed;
    return;
  }
  // The caller may act on what it read, so that must be durable first.
  const Ticket seen{family.transaction->position()};
  family.transaction->rollback();
  txn.env.opened().wait(seen);
}

}  // namespace

void MDB_txn::refuse_use() const {
  if (doomed) refuse(MDB_BAD_TXN, "an earlier call in it was refused; abort it");
  refuse(MDB_BAD_TXN, child != nullptr ? "it has a nested transaction" : "it was reset; renew it");
}

Transaction& MDB_txn::writing() {
  if (read_only) refuse(EACCES, "the transaction is read-only");
  reading();
  if (const auto& reserved = family.reserved) {
    family.transaction->put(reserved->table, reserved->stored_key, reserved->value);
    family.reserved.reset();
  }
  return *family.transaction;
}

size_t MDB_txn::id() const {
  if (family.reader == nullptr) refuse_use();
  const std::optional<Table> notes = env.notes ? env.notes : family.reader->find_table(notes_table_name);
  uint64_t commits = 0;
  if (const auto count = notes ? family.reader->peek(*notes, commit_count_key) : std::nullopt) {
    std::memcpy(&commits, count->data(), std::min(count->size(), sizeof commits));
  }
  return read_only ? commits : commits + 1;
}

// The unnamed table is missing only if no LMDB program has written here yet, and then it is as good as empty.
std::optional<Table> MDB_txn::look_up_again(Handle& handle) const {
  const std::optional<Table> table = reading().find_table(handle.name);
  if (!table && handle.name.empty() && read_only) return std::nullopt;
  if (!table || env.order_of(reading(), handle.name) != handle.order) {
    refuse(MDB_BAD_DBI, "\"" + handle.name + "\" was dropped, or is newer than this transaction");
  }
  handle.table_id.store(table->id, std::memory_order_relaxed);
  return table;
}

int mdb_txn_begin(MDB_env* env, MDB_txn* parent, unsigned flags, MDB_txn** txn) {
  return guarded([&] {
    const bool read_only = (flags & MDB_RDONLY) != 0;
    MDB_txn*& result = required(txn);
    result = parent != nullptr ? begin_nested(*parent, read_only) : begin(required(env), read_only);
  });
}

MDB_env* mdb_txn_env(MDB_txn* txn) {
  return txn != nullptr ? &txn->env : nullptr;
}

size_t mdb_txn_id(MDB_txn* txn) {
  size_t id = 0;
  guarded([&] { id = required(txn).id(); });
  return id;
}

int mdb_txn_commit(MDB_txn* txn) {
  if (txn == nullptr) return EINVAL;
  int code = txn->child != nullptr ? mdb_txn_commit(txn->child) : MDB_SUCCESS;
  if (code == MDB_SUCCESS) {
    code = guarded([&] {
      close_cursors(*txn);
      if (txn->doomed) txn->refuse_use();
      if (txn->parent != nullptr) {
        commit_nested(*txn, *txn->parent);
      } else if (!txn->read_only) {
        commit_outermost(*txn);
      }
    });
  }
  if (code == MDB_SUCCESS) {
    delete txn;
  } else if (txn->parent != nullptr) {
    mdb_txn_abort(txn);
  } else {
    // Not mdb_txn_abort, whose own failure would replace the message.
    close_cursors(*txn);
    close_opened_handles(*txn);
    delete txn;
  }
  return code;
}

void mdb_txn_abort(MDB_txn* txn) {
  if (txn == nullptr) return;
  mdb_txn_abort(txn->child);
  close_cursors(*txn);
  close_opened_handles(*txn);
  if (!txn->read_only) guarded([&] { roll_back(*txn); });
  delete txn;
}

void mdb_txn_reset(MDB_txn* txn) {
  if (txn == nullptr || !txn->read_only) return;
  close_opened_handles(*txn);
  txn->doomed = false;
  Family& family = txn->family;
  family.reader = nullptr;
  family.snapshot.reset();
  family.returned.clear();
  ++family.renewals;
}

int mdb_txn_renew(MDB_txn* txn) {
  return guarded([&] {
    if (required(txn).family.reader != nullptr) refuse(EINVAL, "the transaction was not reset");
    start_reading(*txn);
  });
}
