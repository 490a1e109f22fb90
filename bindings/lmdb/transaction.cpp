// The mdb_txn_ functions.
#include "lmdb/transaction.h"

#include <array>

#include "api/for_bindings.h"
#include "lmdb/abandoned.h"
#include "lmdb/cluster_wait.h"
#include "lmdb/handles.h"
#include "lmdb/prepare.h"
#include "lmdb/temporary.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

// Readers and writers share the engine's slots. It takes a while to count them, so only a crowd of readers does.
void leave_slots_for_writers(MDB_env& env) {
  constexpr size_t readers_between_counts = 128;
  constexpr uint64_t spare_slots = 1024;
  if (const size_t readers = env.readers; readers == 0 || readers % readers_between_counts != 0) return;
  uint64_t taken = 0;
  for (const Attachment& attachment : env.opened().attachments()) taken += attachment.snapshots + 1;
  if (taken + spare_slots > limits::slots_max)
    refuse(MDB_READERS_FULL, "end or reset some read transactions");
}

Snapshot take_snapshot(MDB_env& env) {
  leave_slots_for_writers(env);
  try {
    return timely_snapshot(env.opened());
  } catch (const Error& error) {
    if (error.code() == Errc::limit_exceeded) refuse(MDB_READERS_FULL, error.what());
    throw;
  }
}

void read_from(Family& family, Snapshot snapshot) {
  family.position = snapshot.position();
  family.taken_at_depth = fork_depth;
  family.reader = &family.snapshot.emplace(std::move(snapshot));
}

void start_reading(MDB_txn& txn) {
  txn.family.database = &txn.env.opened();
  Snapshot snapshot = take_snapshot(txn.env);
  txn.env.check_map(snapshot);
  read_from(txn.family, std::move(snapshot));
  std::atomic<size_t>& first = txn.env.first_readers[own_shard()];
  txn.family.counted_in = first == 0 ? &first : &txn.env.readers;
  ++*txn.family.counted_in;
}

Transaction take_write_lock(Database& database) {
  return database.begin_exclusive(
      {.sees = Sees::ordered_for_all, .timeout = time_before_exit(), .more_time = time_before_exit});
}

// A reader that begins under this lock must see all that the writer sees.
void start_writing(MDB_txn& txn) {
  if (txn.env.awaits_preparing) {
    prepare(take_write_lock(txn.env.opened()), txn.env.map_bytes);
    txn.env.awaits_preparing = false;
  }
  Family& family = txn.family;
  while (family.database != &txn.env.opened()) {  // a temporary environment may move during the wait
    family.transaction.reset();
    family.database = &txn.env.opened();
    family.transaction = take_write_lock(*family.database);
  }
  Transaction& transaction = *family.transaction;
  family.reader = &transaction;
  family.ledger.emplace(transaction).is_exact = txn.env.counts_exact_at == transaction.position();
  try {
    txn.env.check_map(transaction);
  } catch (...) {
    transaction.await_durable();  // so that mdb_env_set_mapsize sees the same map
    throw;
  }
}

// As in LMDB, the parent's cursors pass to the child for as long as it lasts.
MDB_txn* begin_nested(MDB_txn& parent, bool read_only) {
  if (parent.read_only) refuse(EINVAL, "only write transactions nest");
  if (read_only || (parent.env.flags & MDB_WRITEMAP) != 0) {
    refuse(MDB_BAD_TXN, "a nested transaction cannot have MDB_RDONLY or MDB_WRITEMAP");
  }
  auto txn = std::make_unique<MDB_txn>(&parent);
  txn->savepoint = parent.writing().savepoint();
  txn->inherited_ledger = parent.family.ledger;
  for (const auto& [dbi, cursors] : parent.family.cursors) {
    for (MDB_cursor* cursor : cursors) txn->inherited_places.emplace(cursor, cursor->place);
  }
  parent.family.lent.begin_nested();
  for (const auto& [cursor, place] : txn->inherited_places) cursor->txn = txn.get();
  return parent.child = txn.release();
}

MDB_txn* begin(MDB_env& env, bool read_only) {
  env.follow_files();
  auto txn = std::make_unique<MDB_txn>(env, read_only);
  (read_only ? start_reading : start_writing)(*txn);
  track(*txn);
  return txn.release();
}

// LMDB survives a close of a write cursor after its transaction has freed it, so programs do that. Here such
// a cursor stays until a thousand more have ended. There is no lock that a fork could leave held.
void retire(MDB_cursor* cursor) {
  static std::array<std::atomic<MDB_cursor*>, 1024> recent;
  static std::atomic<size_t> count;
  cursor->txn = nullptr;
  cursor->reset();
  delete recent[count++ % recent.size()].exchange(cursor);
}

void end_cursors(MDB_txn& txn) {
  for (auto& [dbi, cursors] : txn.family.cursors) {
    std::erase_if(cursors, [&](MDB_cursor* cursor) {
      if (txn.inherited_places.contains(cursor)) {
        cursor->txn = txn.parent;
        return false;
      }
      retire(cursor);
      return true;
    });
  }
}

void commit_nested(MDB_txn& txn, MDB_txn& parent) {
  parent.wrote |= txn.wrote;
  txn.family.lent.commit_nested();
}

void abort_nested(MDB_txn& txn, MDB_txn& parent) {
  Family& family = txn.family;
  const bool was_doomed = std::exchange(parent.doomed, true);  // in case the writes are not undone
  for (auto& [cursor, place] : txn.inherited_places) cursor->reset(std::move(place));
  end_cursors(txn);  // or the rollback would keep the rows that they rest on
  family.appended = {};
  family.ledger = std::move(txn.inherited_ledger);
  family.lent.abort_nested();
  family.transaction->rollback_to(txn.savepoint);
  parent.doomed = was_doomed;
}

void write_notes(MDB_txn& txn, Transaction& transaction) {
  using namespace std::chrono;
  txn.family.ledger->save();
  const size_t id = txn.id();
  txn.family.ledger->row_counts.save(id);
  commit_count_note.write(transaction, id);
  commit_time_note.write(transaction, nanoseconds(system_clock::now().time_since_epoch()).count());
  const size_t map_bytes = txn.env.map_bytes;
  if (map_size_note.read(transaction) < map_bytes) map_size_note.write(transaction, map_bytes);
}

void commit_outermost(MDB_txn& txn) {
  Transaction& transaction = txn.writing();
  txn.wrote |= txn.family.lent.store(transaction);
  if (!txn.wrote) return txn.await_durable();  // as an abort does
  const bool has_count = commit_count_note.read(transaction).has_value();
  write_notes(txn, transaction);
  move_if_temporary(txn.env);
  if (txn.family.database != &txn.env.opened()) return commit_after_move(txn.env, transaction);
  // Once the count is begun, every program's commit raises it.
  if (has_count) guard_by_row(transaction, transaction.create_table(notes_table_name), commit_count_note.key);
  const Position position = transaction.commit();
  if (txn.family.ledger->is_exact) txn.env.counts_exact_at = position;
  txn.env.files->show_commit();
}

void end(MDB_txn* txn) {
  end_cursors(*txn);
  if (txn->parent != nullptr) txn->parent->child = nullptr;
  const std::shared_ptr mutex = txn->family.mutex;  // another thread may be closing one of its cursors
  const std::lock_guard lock(*mutex);
  if (txn->parent == nullptr) txn->stop_reading();
  delete txn;
}

}  // namespace

// A snapshot stays with the parent. One of the child's own is the same, if it has the same position.
void MDB_txn::retake_if_inherited() const {
  if (family.taken_at_depth == fork_depth) return;
  if (!read_only) refuse(EINVAL, "this write transaction belongs to the parent process; begin a new one");
  Snapshot snapshot = take_snapshot(env);
  if (family.database != &env.opened() || snapshot.position() != family.position) {
    refuse(EINVAL,
           "the data has changed since the parent process began this transaction; reset and renew it");
  }
  read_from(family, std::move(snapshot));
  ++family.renewals;
}

void MDB_txn::stop_reading() noexcept {
  family.reader = nullptr;
  family.snapshot.reset();
  if (family.counted_in != nullptr) --*std::exchange(family.counted_in, nullptr);
}

void MDB_txn::refuse_use() const {
  if (family.abandoned_because != nullptr) refuse(MDB_BAD_TXN, family.abandoned_because);
  if (doomed) refuse(MDB_BAD_TXN, "an earlier call in it failed; abort it");
  refuse(MDB_BAD_TXN, child != nullptr ? "it has a nested transaction" : "it was reset; renew it");
}

Transaction& MDB_txn::writing() const {
  if (read_only) refuse(EACCES, "the transaction is read-only");
  reading();
  return *family.transaction;
}

void MDB_txn::await_durable() const {
  if (!read_only && family.reader != nullptr && family.taken_at_depth == fork_depth)
    family.transaction->await_durable();
}

size_t MDB_txn::id() const {
  if (family.reader == nullptr) refuse_use();
  retake_if_inherited();
  const uint64_t commits = last_transaction_id(*family.reader);
  return read_only ? commits : commits + 1;
}

int mdb_txn_begin(MDB_env* env, MDB_txn* parent, unsigned flags, MDB_txn** txn) {
  PASS_ON_IF_REAL(mdb_txn_begin, env, parent, flags, txn);
  const bool read_only = (flags & MDB_RDONLY) != 0;
  const auto call = [&] {
    MDB_txn*& result = required(txn);
    result = parent != nullptr ? begin_nested(*parent, read_only) : begin(required(env), read_only);
  };
  return parent != nullptr ? guarded_blind(parent, call) : guarded(call);
}

MDB_env* mdb_txn_env(MDB_txn* txn) {
  if (is_real(txn)) return own_environment(REAL(mdb_txn_env)(txn));
  return txn != nullptr ? &txn->env : nullptr;
}

size_t mdb_txn_id(MDB_txn* txn) {
  PASS_ON_IF_REAL(mdb_txn_id, txn);
  size_t id = 0;
  guarded(txn, [&] { id = txn->id(); });
  return id;
}

int mdb_txn_commit(MDB_txn* txn) {
  PASS_ON_IF_REAL(mdb_txn_commit, txn);
  if (txn == nullptr) return EINVAL;
  const InCall in_call;  // an exit cannot end a transaction that is not tracked
  untrack(*txn);
  int code = txn->child != nullptr ? mdb_txn_commit(std::exchange(txn->child, nullptr)) : MDB_SUCCESS;
  if (code == MDB_SUCCESS) {
    code = guarded_blind(txn, [&] {
      if (txn->doomed || txn->family.abandoned_because != nullptr) txn->refuse_use();
      if (txn->parent != nullptr) {
        commit_nested(*txn, *txn->parent);
      } else if (!txn->read_only) {
        commit_outermost(*txn);
      }
      commit_handles(*txn);
    });
  }
  if (code != MDB_SUCCESS && txn->parent != nullptr) txn->parent->doomed = true;
  (code == MDB_SUCCESS ? end : mdb_txn_abort)(txn);
  return code;
}

void mdb_txn_abort(MDB_txn* txn) {
  PASS_ON_IF_REAL(mdb_txn_abort, txn);
  if (txn == nullptr) return;
  const InCall in_call;
  untrack(*txn);
  mdb_txn_abort(std::exchange(txn->child, nullptr));
  abort_handles(*txn);
  // This awaits the earlier writers, whose commits the readers of a program that has had the lock must see.
  if (!txn->read_only && txn->parent == nullptr) {
    guarded_blind(txn, [txn] {
      try {
        txn->await_durable();
      } catch (const wharf::Error&) {
        return;  // mdb_strerror must still tell of the failure that led to this abort
      }
    });
  }
  if (MDB_txn* parent = txn->parent) guarded_blind(txn, [txn, parent] { abort_nested(*txn, *parent); });
  end(txn);
}

void mdb_txn_reset(MDB_txn* txn) {
  PASS_ON_IF_REAL(mdb_txn_reset, txn);
  if (txn == nullptr || !txn->read_only) return;
  const InCall in_call;
  const std::lock_guard lock(*txn->family.mutex);
  abort_handles(*txn);
  txn->doomed = false;
  Family& family = txn->family;
  txn->stop_reading();
  family.returned.clear();
  ++family.renewals;
}

int mdb_txn_renew(MDB_txn* txn) {
  PASS_ON_IF_REAL(mdb_txn_renew, txn);
  return guarded(txn, [&] {
    if (txn->family.abandoned_because != nullptr) txn->refuse_use();
    if (txn->family.reader != nullptr) refuse(EINVAL, "the transaction was not reset");
    txn->env.follow_files();
    start_reading(*txn);
  });
}
