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

// LMDB's pointers can be written through if the whole map can, or if the transaction has changed their page.
bool lends_values(const MDB_txn& txn) {
  if (txn.read_only) return false;
  return txn.wrote || (txn.env.flags & MDB_WRITEMAP) != 0 ||
         (txn.parent != nullptr && lends_values(*txn.parent));
}

// `read` copies the value to a sink, and returns whether there was one.
std::optional<Row> lasting_row(MDB_txn& txn, Table table, Bytes key, Bytes stored_key, const auto& read) {
  Family& family = txn.family;
  const bool lends = lends_values(txn);
  if (const std::optional<Row> lent = lends ? family.lent.lend_again(table, stored_key) : std::nullopt)
    return family.returned.hand_out(*lent);
  if (const std::optional<Row> earlier = family.returned.find(table.id, key, stored_key))
    return family.returned.hand_out(*earlier);
  RowCopy copy(family.returned, table, key);
  try {
    if (!read(copy)) return std::nullopt;
    family.returned.check_filled();
  } catch (...) {
    family.returned.forget();  // a half-filled copy must not be found later
    throw;
  }
  if (lends) family.lent.lend(table, stored_key, copy.row());
  if (txn.read_only && (txn.env.flags & (MDB_WRITEMAP | MDB_RDONLY)) == MDB_WRITEMAP) {
    family.returned.forbid_writes(copy.row().value);
  }
  return family.returned.hand_out(copy.row());
}

// The bytes last until the next call on the engine's transaction.
std::optional<Bytes> peek_value(Family& family, Table table, Bytes stored_key) {
  const std::optional<Bytes> lent = family.lent.find(table, stored_key);
  return lent ? lent : family.transaction->peek(table, stored_key);
}

// As in LMDB, a value that keeps its size keeps its bytes. Any other starts as zeros, so that what the caller
// leaves unfilled cannot carry this process's memory into the file.
char* reserve(Family& family, size_t bytes, std::optional<Bytes> old) {
  char* const room = family.returned.allocate(bytes);
  if (old && old->size() == bytes) {
    old->copy(room, bytes);
  } else {
    std::memset(room, 0, bytes);
  }
  return room;
}

void take_space(MDB_txn& txn, Bytes name, const Space& from, const Space& to) {
  Ledger& ledger = *txn.family.ledger;
  const auto has_room = [&] { return ledger.has_room(name, from, to, txn.env.map_bytes); };
  if (!has_room()) txn.await_durable();
  if (!has_room() && !ledger.is_exact && ledger.measure(txn.family.lent)) {
    txn.env.counts_exact_at = txn.reading().position();
  }
  if (!has_room()) refuse(MDB_MAP_FULL, "raise the limit with mdb_env_set_mapsize");
  ledger.change(name, from, to);
}

void protect_listing(MDB_txn& txn, MDB_dbi dbi, Bytes key) {
  if (dbi != unnamed_dbi || key.size() > limits::table_name_bytes_max || key == notes_table_name) return;
  if (txn.reading().find_table(key)) refuse(MDB_INCOMPATIBLE, "the key is the name of a database");
}

// The row is the caller's from now on, so it must not be taken for the listing.
void forget_left_over(MDB_txn& txn, Bytes name) {
  if (!is_left_over(txn.reading(), name)) return;
  txn.family.ledger->remove(name);
  save_order(txn.writing(), name, 0);
}

bool is_past_last_key(Family& family, Table table, Bytes stored_key) {
  if (family.appended.table_id == table.id) return stored_key > family.appended.stored_key;
  return !family.transaction->scan(table).seek(stored_key);
}

}  // namespace

std::optional<Row> MDB_txn::get(const View& from, Bytes key) {
  Snapshot& snapshot = reading();
  if (key.size() > limits::key_bytes_max || from.is_missing()) return std::nullopt;
  const StoredKey stored(key, from.is_reversed());
  if (!read_only) family.transaction->await_durable(from.table, stored);
  return lasting_row(*this, from.table, key, stored,
                     [&](ValueSink& sink) { return snapshot.get_into(from.table, stored, sink); });
}

Row MDB_txn::row_at(const View& from, Cursor& cursor) {
  const Bytes stored = cursor.key();
  return *lasting_row(*this, from.table, StoredKey(stored, from.is_reversed()), stored, [&](ValueSink& sink) {
    cursor.value_into(sink);
    return true;
  });
}

int MDB_txn::put(MDB_dbi dbi, const MDB_val* key, MDB_val* data, unsigned flags) {
  handle(dbi);
  Transaction& transaction = writing();
  const Bytes given = key_from_lmdb(key);
  if (given.size() > lmdb_key_bytes_max) refuse(MDB_BAD_VALSIZE, "the key is over 511 bytes");
  if (required(data).mv_size > limits::value_bytes_max) refuse(MDB_BAD_VALSIZE, "the value is over 1 GiB");
  const View target = view(dbi);
  const Table table = target.table;
  const StoredKey stored(given, target.is_reversed());

  const bool append = (flags & MDB_APPEND) != 0;
  if (append) await_durable();
  if (append && !is_past_last_key(family, table, stored)) return MDB_KEYEXIST;
  if (const auto existing = (flags & MDB_NOOVERWRITE) != 0 ? get(target, given) : std::nullopt) {
    *data = to_lmdb(existing->value);
    return MDB_KEYEXIST;
  }
  protect_listing(*this, dbi, given);
  const bool reserves = (flags & MDB_RESERVE) != 0;
  if (reserves) transaction.await_durable(table, stored);
  const std::optional<Bytes> old = append ? std::nullopt : peek_value(family, table, stored);
  const Space old_space = old ? Space::of_row(given.size(), old->size()) : Space{};
  const bool was_like_listing = dbi == unnamed_dbi && old && has_form_of_listing(given, *old);
  change([&] {
    if (reserves) data->mv_data = reserve(family, data->mv_size, old);
    const Space new_space = Space::of_row(given.size(), data->mv_size);
    take_space(*this, target.name, old_space, new_space);
    if (was_like_listing) forget_left_over(*this, given);
    if (!old) {
      family.ledger->row_counts.add(target.name, table, 1, family.ledger->of(target.name) == new_space);
      for (MDB_cursor* cursor : family.cursors[dbi]) cursor->settle(table);
    }
    transaction.put(table, stored, reserves ? Bytes() : from_lmdb(data));
    family.lent.forget(table, stored);
    if (reserves) family.lent.lend(table, stored, {family.returned.copy(given), from_lmdb(data)});
  });
  family.appended.table_id = append ? table.id : 0;
  if (append) family.appended.stored_key = stored;
  return MDB_SUCCESS;
}

int MDB_txn::erase(MDB_dbi dbi, Bytes key) {
  Transaction& transaction = writing();
  const View target = view(dbi);
  const Table table = target.table;
  const StoredKey stored(key, target.is_reversed());
  if (key.size() > limits::key_bytes_max) return MDB_NOTFOUND;
  transaction.await_durable(table, stored);
  const std::optional<Bytes> old = peek_value(family, table, stored);
  if (!old) return MDB_NOTFOUND;
  change([&] {
    const bool is_like_listing = dbi == unnamed_dbi && has_form_of_listing(key, *old);
    protect_listing(*this, dbi, key);
    if (is_like_listing) forget_left_over(*this, key);
    family.ledger->change(target.name, Space::of_row(key.size(), old->size()), {});
    family.ledger->row_counts.add(target.name, table, -1, false);
    transaction.erase(table, stored);
    family.lent.forget(table, stored);
    for (MDB_cursor* cursor : family.cursors[dbi]) cursor->notice_deletion(stored);
  });
  family.appended = {};
  return MDB_SUCCESS;
}

int mdb_get(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* data) {
  PASS_ON_IF_REAL(mdb_get, txn, dbi, key, data);
  return guarded_blind(txn, [&] {
    MDB_val& result = required(data);
    const View from = txn->view(dbi);
    const std::optional<Row> row = txn->get(from, key_from_lmdb(key));
    if (row) result = to_lmdb(row->value);
    return row ? MDB_SUCCESS : MDB_NOTFOUND;
  });
}

int mdb_put(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* data, unsigned flags) {
  PASS_ON_IF_REAL(mdb_put, txn, dbi, key, data, flags);
  return guarded_blind(txn, [&] {
    // Without sorted duplicates, LMDB too makes nothing of the two flags that are about them.
    constexpr unsigned known = MDB_NOOVERWRITE | MDB_RESERVE | MDB_APPEND | MDB_NODUPDATA | MDB_APPENDDUP;
    if ((flags & ~known) != 0) refuse(EINVAL, "mdb_put does not take that flag");
    return txn->put(dbi, key, data, flags);
  });
}

int mdb_del(MDB_txn* txn, MDB_dbi dbi, MDB_val* key, MDB_val* data) {
  PASS_ON_IF_REAL(mdb_del, txn, dbi, key, data);
  return guarded_blind(txn, [&] {
    txn->handle(dbi);
    txn->writing();
    return txn->erase(dbi, key_from_lmdb(key));
  });
}

int mdb_cmp(MDB_txn* txn, MDB_dbi dbi, const MDB_val* a, const MDB_val* b) {
  PASS_ON_IF_REAL(mdb_cmp, txn, dbi, a, b);
  bool reversed = txn->env.handles[dbi].order != 0;  // it has no way to fail, and works even after a reset
  guarded_blind(txn, [&] { reversed = txn->view(dbi).is_reversed(); });
  return Bytes(StoredKey(from_lmdb(a), reversed)).compare(StoredKey(from_lmdb(b), reversed));
}

int mdb_dcmp(MDB_txn* txn, MDB_dbi dbi, const MDB_val* a, const MDB_val* b) {
  PASS_ON_IF_REAL(mdb_dcmp, txn, dbi, a, b);
  return from_lmdb(a).compare(from_lmdb(b));
}
