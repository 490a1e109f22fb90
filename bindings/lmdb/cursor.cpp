// The mdb_cursor_ functions.
//
// A cursor's place is a key, which need not have a row: the row may have been deleted, or never found. As in
// LMDB, both MDB_GET_CURRENT and MDB_NEXT then go to the next row, and a step that finds no row leaves the
// place as it was. The engine's cursor only saves a seek, while it happens to be at the place.
#include "lmdb/transaction.h"

using namespace wharf;
using namespace wharf::lmdb;

struct MDB_cursor {
  MDB_txn* txn;
  MDB_dbi dbi;
  std::optional<std::list<MDB_cursor*>::iterator> listed;  // in txn->closed_with_it

  uint64_t renewals = 0;  // the transaction's, when the fields below were set
  Bytes place;            // as the caller knows it, in lasting memory; empty if there is none
  std::optional<Cursor> engine_cursor;
  Table engine_table;
  bool engine_at_place = false;
};

namespace {

void forget_place(MDB_cursor& cursor) {
  cursor.renewals = cursor.txn->family.renewals;
  cursor.place = {};
  cursor.engine_cursor.reset();
  cursor.engine_at_place = false;
}

void set_place(MDB_cursor& cursor, Bytes lasting_key) {
  cursor.place = lasting_key;
  cursor.engine_at_place = false;
}

// One call of mdb_cursor_get.
class Move {
 public:
  Move(MDB_cursor& cursor, const Handle& handle, Table table, MDB_val* key, MDB_val* data)
      : cursor_(cursor), txn_(*cursor.txn), handle_(handle), table_(table), key_(key), data_(data) {
    Snapshot& snapshot = txn_.reading();
    if (cursor.renewals != txn_.family.renewals) forget_place(cursor);
    if (cursor.engine_cursor && cursor.engine_table == table) return;
    cursor.engine_at_place = false;
    cursor.engine_cursor = snapshot.scan(table);
    cursor.engine_table = table;
  }

  int run(MDB_cursor_op operation) {
    switch (operation) {
      case MDB_FIRST:
        return arrive(engine().first());
      case MDB_LAST:
        return arrive(engine().last());
      case MDB_NEXT:
      case MDB_NEXT_NODUP:
      case MDB_NEXT_DUP:  // LMDB too steps to the next key, where there are no duplicates
        return arrive(next());
      case MDB_PREV:
      case MDB_PREV_NODUP:
      case MDB_PREV_DUP:
        return arrive(previous());
      case MDB_GET_CURRENT:
        return current();
      case MDB_SET:
      case MDB_SET_KEY:
        return set(operation == MDB_SET_KEY);
      case MDB_SET_RANGE:
        return engine().seek(stored(key_from_lmdb(key_))) ? arrive(true) : miss();
      default:
        refuse(operation <= MDB_PREV_MULTIPLE ? MDB_INCOMPATIBLE : EINVAL, "it needs sorted duplicates");
    }
  }

 private:
  // For a move that takes it away from the place.
  Cursor& engine() {
    cursor_.engine_at_place = false;
    return *cursor_.engine_cursor;
  }
  StoredKey stored(Bytes key) const { return {key, handle_.is_reversed()}; }

  bool next() {
    if (cursor_.engine_at_place) return engine().next();
    if (cursor_.place.empty()) return engine().first();
    const StoredKey place = stored(cursor_.place);
    return engine().seek(place) && (engine().key() != place || engine().next());
  }

  bool previous() {
    if (cursor_.engine_at_place) return engine().previous();
    return cursor_.place.empty() ? engine().last() : engine().seek_before(stored(cursor_.place));
  }

  int current() {
    if (cursor_.place.empty()) refuse(EINVAL, "the cursor has no place yet");
    return arrive(engine().seek(stored(cursor_.place)));
  }

  int set(bool returns_key) {
    const std::optional<Row> row = txn_.get(handle_, table_, key_from_lmdb(key_));
    if (!row) return miss();
    set_place(cursor_, row->key);
    if (!returns_key) key_ = nullptr;
    return deliver(*row);
  }

  int miss() {
    set_place(cursor_, txn_.family.returned.copy(from_lmdb(key_)));
    return MDB_NOTFOUND;
  }

  int arrive(bool on_row) {
    if (!on_row) return MDB_NOTFOUND;
    const Row row = engine_row();
    cursor_.place = row.key;
    cursor_.engine_at_place = true;
    return deliver(row);
  }

  Row engine_row() {
    if (data_ != nullptr) return txn_.row_at(handle_, table_, engine());
    return {txn_.family.returned.copy(stored(engine().key()))};
  }

  int deliver(const Row& row) {
    if (key_ != nullptr) *key_ = to_lmdb(row.key);
    if (data_ != nullptr) *data_ = to_lmdb(row.value);
    return MDB_SUCCESS;
  }

  MDB_cursor& cursor_;
  MDB_txn& txn_;
  const Handle& handle_;
  Table table_;
  MDB_val* key_;
  MDB_val* data_;
};

int move(MDB_cursor& cursor, MDB_val* key, MDB_val* data, MDB_cursor_op operation) {
  Handle& handle = cursor.txn->handle(cursor.dbi);
  return cursor.txn->with_table(
      handle, [&](Table table) { return Move(cursor, handle, table, key, data).run(operation); });
}

}  // namespace

int mdb_cursor_open(MDB_txn* txn, MDB_dbi dbi, MDB_cursor** cursor) {
  return guarded([&] {
    MDB_cursor*& result = required(cursor);
    required(txn).handle(dbi);
    txn->reading();
    auto created = std::make_unique<MDB_cursor>(MDB_cursor{txn, dbi});
    if (!txn->read_only)
      created->listed = txn->closed_with_it.insert(txn->closed_with_it.end(), created.get());
    result = created.release();
  });
}

// A read transaction may have ended already.
void mdb_cursor_close(MDB_cursor* cursor) {
  if (cursor != nullptr && cursor->listed) cursor->txn->closed_with_it.erase(*cursor->listed);
  delete cursor;
}

int mdb_cursor_renew(MDB_txn* txn, MDB_cursor* cursor) {
  return guarded([&] {
    if (required(cursor).listed || !required(txn).read_only) refuse(EINVAL, "only read cursors are renewed");
    txn->reading();
    cursor->txn = txn;
    forget_place(*cursor);
  });
}

MDB_txn* mdb_cursor_txn(MDB_cursor* cursor) {
  return cursor != nullptr ? cursor->txn : nullptr;
}

MDB_dbi mdb_cursor_dbi(MDB_cursor* cursor) {
  return cursor->dbi;
}

int mdb_cursor_get(MDB_cursor* cursor, MDB_val* key, MDB_val* data, MDB_cursor_op op) {
  return guarded([&] { return move(required(cursor), key, data, op); });
}

int mdb_cursor_put(MDB_cursor* cursor, MDB_val* key, MDB_val* data, unsigned flags) {
  return guarded([&] {
    if ((flags & MDB_MULTIPLE) != 0) refuse(MDB_INCOMPATIBLE, "it needs sorted duplicates");
    MDB_val target = key != nullptr ? *key : MDB_val{};
    if ((flags & MDB_CURRENT) != 0) {
      if (const int code = move(required(cursor), &target, nullptr, MDB_GET_CURRENT)) return code;
    }
    const int code = required(cursor).txn->put(cursor->dbi, &target, data, flags);
    if (code == MDB_KEYEXIST && (flags & MDB_APPEND) != 0) {
      move(*cursor, nullptr, nullptr, MDB_LAST);
    } else {
      set_place(*cursor, cursor->txn->family.returned.copy(from_lmdb(&target)));
    }
    return code;
  });
}

int mdb_cursor_del(MDB_cursor* cursor, unsigned /*flags*/) {
  return guarded([&] {
    required(cursor).txn->writing();
    MDB_val key{};
    if (const int code = move(*cursor, &key, nullptr, MDB_GET_CURRENT)) return code;
    set_place(*cursor, from_lmdb(&key));
    return cursor->txn->erase(cursor->dbi, cursor->place);
  });
}

int mdb_cursor_count(MDB_cursor* cursor, size_t* /*count*/) {
  return guarded(
      [&] { refuse(cursor != nullptr ? MDB_INCOMPATIBLE : EINVAL, "it needs sorted duplicates"); });
}
