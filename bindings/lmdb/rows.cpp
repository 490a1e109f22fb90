// Getting, putting and deleting single rows.
#include <cstring>

#include "lmdb/transaction.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

// Receives a value from the engine straight into lasting memory.
class RowCopy final : public ValueSink {
 public:
  RowCopy(ReturnedRows& returned, Table table, Bytes key) : returned_(returned), table_(table), row_{key} {}

  char* allocate(size_t bytes) override {
    row_ = returned_.add(table_.id, row_.key, bytes);
    return const_cast<char*>(row_.value.data());
  }
  Row row() const { return row_; }

 private:
  ReturnedRows& returned_;
  Table table_;
  Row row_;
};

// `read` copies the value to a sink, and returns whether there was one.
std::optional<Row> lasting_row(Family& family, Table table, Bytes key, Bytes stored_key, const auto& read) {
  if (const auto& reserved = family.reserved; reserved && reserved->table == table) {
    if (reserved->stored_key == stored_key) return Row{family.returned.copy(key), reserved->value};
  }
  if (const std::optional<Row> earlier = family.returned.find(table.id, key)) return earlier;
  RowCopy copy(family.returned, table, key);
  try {
    return read(copy) ? std::optional(copy.row()) : std::nullopt;
  } catch (...) {
    family.returned.forget();  // a half-filled copy must not be found later
    throw;
  }
}

void protect_listing(MDB_txn& txn, MDB_dbi dbi, Bytes key) {
  if (dbi != unnamed_dbi || key.size() > limits::table_name_bytes_max || key == notes_table_name) return;
  if (txn.reading().find_table(key)) refuse(MDB_INCOMPATIBLE, "the key is the name of a database");
}

bool is_past_last_key(Family& family, Table table, Bytes stored_key) {
  if (family.appended.table_id == table.id) return stored_key > family.appended.stored_key;
  return !family.transaction->scan(table).seek(stored_key);
}

}  // namespace

std::optional<Row> MDB_txn::get(const Handle& handle, Table table, Bytes key) {
  Snapshot& snapshot = reading();
  if (key.size() > limits::key_bytes_max) return std::nullopt;
  const StoredKey stored(key, handle.is_reversed());
  return lasting_row(family, table, key, stored,
                     [&](ValueSink& sink) { return snapshot.get_into(table, stored, sink); });
}

Row MDB_txn::row_at(const Handle& handle, Table table, Cursor& cursor) {
  const Bytes stored = cursor.key();
  return *lasting_row(family, table, StoredKey(stored, handle.is_reversed()), stored, [&](ValueSink& sink) {
    cursor.value_into(sink);
    return true;
  });
}

int MDB_txn::put(MDB_dbi dbi, const MDB_val* key, MDB_val* data, unsigned flags) {
  Handle& target = handle(dbi);
  Transaction& transaction = writing();
  const Bytes given = key_from_lmdb(key);
  if (given.size() > limits::key_bytes_max) refuse(MDB_BAD_VALSIZE, "the key is too long");
  if (required(data).mv_size > limits::value_bytes_max) refuse(MDB_BAD_VALSIZE, "the value is over 1 GiB");
  const StoredKey stored(given, target.is_reversed());

  return with_table(target, [&](Table table) {
    const bool append = (flags & MDB_APPEND) != 0;
    if (append && !is_past_last_key(family, table, stored)) return MDB_KEYEXIST;
    if (const auto existing = (flags & MDB_NOOVERWRITE) != 0 ? get(target, table, given) : std::nullopt) {
      *data = to_lmdb(existing->value);
      return MDB_KEYEXIST;
    }
    protect_listing(*this, dbi, given);
    if ((flags & MDB_RESERVE) != 0) {
      transaction.put(table, stored, "");
      // Zeroed, so that what the caller leaves unfilled cannot carry this process's memory into the file.
      data->mv_data = std::memset(family.returned.allocate(data->mv_size), 0, data->mv_size);
      family.reserved = {table, std::string(stored), from_lmdb(data)};
    } else {
      transaction.put(table, stored, from_lmdb(data));
    }
    wrote = true;
    family.appended.table_id = append ? table.id : 0;
    if (append) family.appended.stored_key = stored;
    return MDB_SUCCESS;
  });
}

int MDB_txn::erase(MDB_dbi dbi, Bytes key) {
  Handle& target = handle(dbi);
  Transaction& transaction = writing();
  const StoredKey stored(key, target.is_reversed());
  return with_table(target, [&](Table table) {
    if (key.size() > limits::key_bytes_max || !transaction.peek(table, stored)) return MDB_NOTFOUND;
    protect_listing(*this, dbi, key);
    transaction.erase(table, stored);
    wrote = true;
    family.appended = {};
    return MDB_SUCCESS;
  });
}

int mdb_get(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* data) {
  return guarded([&] {
    Handle& handle = required(txn).handle(dbi);
    return txn->with_table(handle, [&](Table table) {
      const std::optional<Row> row = txn->get(handle, table, key_from_lmdb(key));
      if (row) required(data) = to_lmdb(row->value);
      return row ? MDB_SUCCESS : MDB_NOTFOUND;
    });
  });
}

int mdb_put(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* data, unsigned flags) {
  return guarded([&] {
    // Without sorted duplicates, LMDB too makes nothing of the two flags that are about them.
    constexpr unsigned known = MDB_NOOVERWRITE | MDB_RESERVE | MDB_APPEND | MDB_NODUPDATA | MDB_APPENDDUP;
    if ((flags & ~known) != 0) refuse(EINVAL, "mdb_put does not take that flag");
    return required(txn).put(dbi, key, data, flags);
  });
}

int mdb_del(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* /*data*/) {
  return guarded([&] { return required(txn).erase(dbi, key_from_lmdb(key)); });
}

int mdb_cmp(MDB_txn* txn, MDB_dbi dbi, const MDB_val* a, const MDB_val* b) {
  const bool reversed = txn->env.handles[dbi].is_reversed();
  return Bytes(StoredKey(from_lmdb(a), reversed)).compare(StoredKey(from_lmdb(b), reversed));
}

int mdb_dcmp(MDB_txn* /*txn*/, MDB_dbi /*dbi*/, const MDB_val* a, const MDB_val* b) {
  return from_lmdb(a).compare(from_lmdb(b));
}
