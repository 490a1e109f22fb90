// A read transaction is a snapshot, a write transaction an exclusive one, and a nested one a savepoint.
#pragma once

#include <algorithm>
#include <list>

#include "lmdb/environment.h"
#include "lmdb/returned_rows.h"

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

// Turns a caller's key into the one that is stored, or back again.
class StoredKey {
 public:
  StoredKey(Bytes key, bool reversed) : bytes_(key) {
    if (reversed) bytes_ = reversed_.assign(key.rbegin(), key.rend());
  }
  StoredKey(const StoredKey&) = delete;
  StoredKey& operator=(const StoredKey&) = delete;

  operator Bytes() const { return bytes_; }

 private:
  std::string reversed_;
  Bytes bytes_;
};

// What a transaction shares with those nested in it.
struct Family {
  // A row from MDB_RESERVE, whose value the caller may fill in until the next write.
  struct Reserved {
    Table table;
    std::string stored_key;
    Bytes value;
  };
  // After an MDB_APPEND, and until any other write, the last key is known without looking.
  struct Appended {
    uint64_t table_id = 0;
    std::string stored_key;
  };

  Family(const MDB_env& env, bool read_only) : returned(env.folder, read_only) {}

  Snapshot* reader = nullptr;  // null while reset
  std::optional<Snapshot> snapshot;
  std::optional<Transaction> transaction;
  uint64_t renewals = 0;
  ReturnedRows returned;
  std::optional<Reserved> reserved;
  Appended appended;
};

}  // namespace wharf::lmdb

struct MDB_txn {
  using Handle = wharf::lmdb::Handle;

  MDB_txn(MDB_env& of_env, bool is_read_only)
      : env(of_env), read_only(is_read_only), family(own_family.emplace(env, read_only)) {}
  explicit MDB_txn(MDB_txn* of_parent) : env(of_parent->env), parent(of_parent), family(parent->family) {}

  wharf::Snapshot& reading() const {
    if (family.reader == nullptr || child != nullptr || doomed) refuse_use();
    return *family.reader;
  }
  // Checks that it can write, and stores any reserved row.
  wharf::Transaction& writing();
  Handle& handle(MDB_dbi dbi) const {
    if (dbi >= env.handles.size() || !env.handles[dbi].open) {
      wharf::lmdb::refuse(EINVAL, "that database handle is not open");
    }
    return env.handles[dbi];
  }
  size_t id() const;
  [[noreturn]] void refuse_use() const;

  // Returns `use(table)`, an LMDB code, with the table that has the handle's name in this transaction.
  int with_table(Handle& handle, const auto& use) {
    try {
      return use(wharf::Table{handle.table_id.load(std::memory_order_relaxed)});
    } catch (const wharf::Error& error) {
      if (error.code() != wharf::Errc::not_found) throw;
    }
    const std::optional<wharf::Table> table = look_up_again(handle);
    return table ? use(*table) : MDB_NOTFOUND;
  }

  // Rows come back as the caller knows them, in memory that lasts as long as the transaction.
  std::optional<wharf::Row> get(const Handle& handle, wharf::Table table, wharf::Bytes key);
  wharf::Row row_at(const Handle& handle, wharf::Table table, wharf::Cursor& cursor);
  int put(MDB_dbi dbi, const MDB_val* key, MDB_val* data, unsigned flags);
  int erase(MDB_dbi dbi, wharf::Bytes key);

  MDB_env& env;
  const bool read_only = false;
  MDB_txn* const parent = nullptr;
  std::optional<wharf::lmdb::Family> own_family;
  wharf::lmdb::Family& family;

  MDB_txn* child = nullptr;
  wharf::Savepoint savepoint;  // where a nested one began
  bool wrote = false;
  bool doomed = false;                    // it asked for something unsupported, and must not go on without it
  std::vector<MDB_dbi> opened_handles;    // closed again unless it commits
  std::list<MDB_cursor*> closed_with_it;  // a write transaction's cursors

 private:
  std::optional<wharf::Table> look_up_again(Handle& handle) const;
};
