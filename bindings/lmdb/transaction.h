// A read transaction is a snapshot, a write transaction an exclusive one, and a nested one a savepoint.
#pragma once

#include <algorithm>
#include <map>

#include "lmdb/cursor.h"
#include "lmdb/lent_values.h"

namespace wharf::lmdb {

inline Bytes from_lmdb(const MDB_val* value) {
  return {static_cast<const char*>(required(value).mv_data), required(value).mv_size};
}

inline MDB_val to_lmdb(Bytes bytes) {
  return {bytes.size(), const_cast<char*>(bytes.data())};
}

inline Bytes key_from_lmdb(const MDB_val* key) {
  if (required(key).mv_size == 0) refuse(MDB_BAD_VALSIZE, "the key is empty");
  return from_lmdb(key);
}

struct TrackedTransactions;

// What a transaction shares with those nested in it.
struct Family {
  // After an MDB_APPEND, and until any other write, the last key is known without looking.
  struct Appended {
    uint64_t table_id = 0;
    std::string stored_key;
  };

  struct Seen {
    std::string name;
    Table table;
    unsigned order;
  };

  Family(const MDB_env& env, bool read_only) : returned(env.files->folder(), read_only) {}
  void note_user() { last_user.store(pthread_self(), std::memory_order_relaxed); }

  // Threads may share a read transaction. Its cursors, which may outlive it, take this too.
  const std::shared_ptr<std::recursive_mutex> mutex = std::make_shared<std::recursive_mutex>();
  std::optional<pthread_t> began_on = pthread_self();  // until that thread ends
  std::atomic<pthread_t> last_user = pthread_self();
  Snapshot* reader = nullptr;  // null while reset, or once abandoned
  const char* abandoned_because = nullptr;
  std::optional<Snapshot> snapshot;
  Position position = 0;                      // the snapshot's
  uint64_t taken_at_depth = fork_depth;       // which tells an inherited snapshot
  std::atomic<size_t>* counted_in = nullptr;  // one of the environment's counts of readers
  TrackedTransactions* tracked_in = nullptr;
  std::optional<Transaction> transaction;
  Database* database = nullptr;  // the snapshot's or the transaction's
  uint64_t renewals = 0;
  ReturnedRows returned;
  std::map<MDB_dbi, Seen> views;  // each is looked up at its handle's first use

  // Only for write transactions.
  LentValues lent{returned};
  std::optional<Ledger> ledger;
  Appended appended;
  std::map<MDB_dbi, std::vector<MDB_cursor*>> cursors;
};

}  // namespace wharf::lmdb

struct MDB_txn : wharf::lmdb::OwnHandle {
  using Handle = wharf::lmdb::Handle;
  using View = wharf::lmdb::View;

  MDB_txn(MDB_env& of_env, bool is_read_only)
      : env(of_env), read_only(is_read_only), family(own_family.emplace(env, read_only)) {}
  explicit MDB_txn(MDB_txn* of_parent) : env(of_parent->env), parent(of_parent), family(parent->family) {}

  wharf::Snapshot& reading() const {
    if (family.reader == nullptr || child != nullptr || doomed) refuse_use();
    retake_if_inherited();
    return *family.reader;
  }
  wharf::Transaction& writing() const;
  Handle& handle(MDB_dbi dbi) const {
    if (family.abandoned_because != nullptr) refuse_use();
    if (family.reader == nullptr) wharf::lmdb::refuse(EINVAL, "the transaction was reset; renew it");
    if (dbi >= env.handles.size() || !env.handles[dbi].open) {
      wharf::lmdb::refuse(EINVAL, "that database handle is not open");
    }
    return env.handles[dbi];
  }
  View view(MDB_dbi dbi);
  // A writer may begin before the last one's flush has ended, but tells the program only what is durable.
  void await_durable() const;
  size_t id() const;
  void retake_if_inherited() const;
  void stop_reading() noexcept;
  [[noreturn]] void refuse_use() const;

  // Runs `steps`, which must happen whole. As in LMDB, after a failure the transaction can only be aborted.
  void change(const auto& steps) {
    try {
      steps();
    } catch (...) {
      doomed = true;
      throw;
    }
    wrote = true;
  }

  // Rows come back as the caller knows them, in memory that lasts as long as the transaction.
  std::optional<wharf::Row> get(const View& from, wharf::Bytes key);
  wharf::Row row_at(const View& from, wharf::Cursor& cursor);
  int put(MDB_dbi dbi, const MDB_val* key, MDB_val* data, unsigned flags);
  int erase(MDB_dbi dbi, wharf::Bytes key);

  MDB_env& env;
  const bool read_only = false;
  MDB_txn* const parent = nullptr;
  std::optional<wharf::lmdb::Family> own_family;
  wharf::lmdb::Family& family;

  MDB_txn* child = nullptr;
  bool wrote = false;
  bool doomed = false;                  // a call failed that it must not go on without
  std::vector<MDB_dbi> opened_handles;  // closed again unless it commits

  // What an abort of a nested one goes back to.
  wharf::Savepoint savepoint;
  std::optional<wharf::lmdb::Ledger> inherited_ledger;
  std::map<MDB_cursor*, wharf::lmdb::Place> inherited_places;
};

namespace wharf::lmdb {

// As `guarded`, with the transaction to itself. The call must itself await whatever it reveals, besides the tables.
int guarded_blind(MDB_txn* txn, const auto& call) noexcept {
  return guarded([&] {
    const std::lock_guard lock(*required(txn).family.mutex);
    txn->family.note_user();
    return call();
  });
}

int guarded(MDB_txn* txn, const auto& call) noexcept {
  return guarded_blind(txn, [&] {
    txn->await_durable();
    return call();
  });
}

}  // namespace wharf::lmdb
