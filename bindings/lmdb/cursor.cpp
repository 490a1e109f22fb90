// The mdb_cursor_ functions.
#include "lmdb/cursor.h"

#include "lmdb/transaction.h"

using namespace wharf;
using namespace wharf::lmdb;
using enum Place::Kind;

Cursor& MDB_cursor::engine(Table table) {
  engine_at_place = false;
  if (!engine_cursor || engine_table != table || engine_renewals != txn->family.renewals) {
    engine_cursor = txn->reading().scan(table);
    engine_table = table;
    engine_renewals = txn->family.renewals;
  }
  return *engine_cursor;
}

void MDB_cursor::go_to(Bytes stored_key) {
  place.key = stored_key;
  place.kind = at_key;
  place.unsettled = place.sent_to_end = engine_at_place = false;
}

void MDB_cursor::settle(Table table) {
  if (!place.unsettled) return;
  Cursor& rows = engine(table);
  if (place.kind == at_key && rows.seek(place.key)) return go_to(rows.key());
  place.kind = rows.last() ? past_end : nowhere;
  place.unsettled = false;
}

void MDB_cursor::notice_deletion(Bytes stored_key) {
  if (place.kind == at_key && place.key == stored_key) place.deleted = place.unsettled = true;
  if (place.kind == past_end) place.unsettled = true;
}

void MDB_cursor::reset(Place to) {
  place = std::move(to);
  engine_cursor.reset();
  engine_at_place = false;
}

namespace {

// One call of mdb_cursor_get.
class Move {
 public:
  Move(MDB_cursor& cursor, const View& view, MDB_val* key, MDB_val* data)
      : cursor_(cursor),
        place_(cursor.place),
        view_(view),
        table_(view.table),
        key_(key),
        data_(data),
        was_deleted_(std::exchange(place_.deleted, false)) {}

  int run(MDB_cursor_op operation) {
    int code = 0;
    try {
      code = attempt(operation);
    } catch (...) {
      code = code_of_current_exception();
      const bool as_lmdb_does = code == EINVAL || code == MDB_BAD_VALSIZE || code == MDB_INCOMPATIBLE;
      if (!as_lmdb_does) place_.deleted = was_deleted_;
      throw;
    }
    if (cursor_.writes) cursor_.settle(table_);  // or it would not notice its row's deletion
    return code;
  }

 private:
  int attempt(MDB_cursor_op operation) {
    switch (operation) {
      case MDB_FIRST:
        return arrive(engine().first());
      case MDB_LAST:
        return arrive(engine().last());
      case MDB_NEXT_DUP:  // LMDB too steps to the next key, where there are no duplicates
        return arrive(!was_deleted_ && next());
      case MDB_NEXT:
      case MDB_NEXT_NODUP:
        return arrive(next());
      case MDB_PREV:
      case MDB_PREV_NODUP:
      case MDB_PREV_DUP:
        return arrive(previous());
      case MDB_GET_CURRENT:
        return arrive(current());
      case MDB_SET:
      case MDB_SET_KEY:
        return set(operation == MDB_SET_KEY);
      case MDB_SET_RANGE:
        return engine().seek(sought()) ? arrive(true) : miss(past_end);
      default:
        refuse(operation <= MDB_PREV_MULTIPLE ? MDB_INCOMPATIBLE : EINVAL, "it needs sorted duplicates");
    }
  }

  Cursor& engine() { return cursor_.engine(table_); }
  StoredKey sought() const { return {key_from_lmdb(key_), view_.is_reversed()}; }

  // A cursor keeps its place across mdb_txn_renew, but the engine's does not.
  bool can_step() const {
    return cursor_.engine_at_place && cursor_.engine_table == table_ &&
           cursor_.engine_renewals == cursor_.txn->family.renewals;
  }

  bool next() {
    if (can_step() && !was_deleted_ && engine().next()) return true;
    cursor_.settle(table_);
    if (place_.kind != at_key) return place_.kind == nowhere && engine().first();
    if (place_.sent_to_end && !(engine().seek(place_.key) && engine().next())) return false;
    return engine().seek(place_.key) && (was_deleted_ || engine().key() != place_.key || engine().next());
  }

  bool previous() {
    if (can_step()) return engine().previous();
    return place_.kind == at_key ? engine().seek_before(place_.key) : engine().last();
  }

  bool current() {
    cursor_.settle(table_);
    if (place_.kind == nowhere) refuse(EINVAL, "the cursor has no place yet");
    return place_.kind == at_key && engine().seek(place_.key);
  }

  int set(bool returns_key) {
    const std::optional<Row> row = cursor_.txn->get(view_, key_from_lmdb(key_));
    if (!row) return miss(at_key);
    cursor_.go_to(sought());
    if (!returns_key) key_ = nullptr;
    return deliver(*row);
  }

  int miss(Place::Kind kind) {
    cursor_.go_to(sought());
    place_.kind = kind;
    place_.unsettled = true;
    return MDB_NOTFOUND;
  }

  // The place changes last, so that a move which fails can be made again.
  int arrive(bool on_row) {
    if (!on_row) return MDB_NOTFOUND;
    Cursor& rows = *cursor_.engine_cursor;
    Row row;
    if (data_ != nullptr) {
      row = cursor_.txn->row_at(view_, rows);
    } else if (key_ != nullptr) {
      row.key = cursor_.txn->family.returned.key_alone(table_.id, StoredKey(rows.key(), view_.is_reversed()));
    }
    cursor_.go_to(rows.key());
    cursor_.engine_at_place = true;
    return deliver(row);
  }

  int deliver(const Row& row) {
    if (key_ != nullptr) *key_ = to_lmdb(row.key);
    if (data_ != nullptr) *data_ = to_lmdb(row.value);
    return MDB_SUCCESS;
  }

  MDB_cursor& cursor_;
  Place& place_;
  const View& view_;
  Table table_;
  MDB_val* key_;
  MDB_val* data_;
  bool was_deleted_;
};

MDB_txn& txn_of(MDB_cursor* cursor) {
  if (required(cursor).txn == nullptr) refuse(EINVAL, "the cursor's transaction has ended");
  return *cursor->txn;
}

// A reader may walk LMDB's list of free pages, which is empty here.
bool is_free_list(const MDB_txn& txn, MDB_dbi dbi) {
  return dbi < unnamed_dbi && txn.read_only;
}

void require_walkable(const MDB_txn& txn, MDB_dbi dbi) {
  if (!is_free_list(txn, dbi)) txn.handle(dbi);
  txn.reading();
}

int move(MDB_cursor* cursor, MDB_val* key, MDB_val* data, MDB_cursor_op operation) {
  MDB_txn& txn = txn_of(cursor);
  txn.reading();
  txn.await_durable();
  if (is_free_list(txn, cursor->dbi)) return MDB_NOTFOUND;
  const View view = txn.view(cursor->dbi);
  return view.is_missing() ? MDB_NOTFOUND : Move(*cursor, view, key, data).run(operation);
}

// For a write. Only mdb_cursor_get and a put that succeeds make a cursor forget a deletion.
int move_quietly(MDB_cursor* cursor, MDB_val* key, MDB_cursor_op operation) {
  const bool deleted = cursor->place.deleted;
  const int code = move(cursor, key, nullptr, operation);
  cursor->place.deleted = deleted;
  return code;
}

// As `guarded`, with the cursor's transaction to itself.
int guarded(MDB_cursor* cursor, const auto& call) noexcept {
  return lmdb::guarded([&] {
    const std::lock_guard lock(*required(cursor).mutex);
    if (cursor->writes && cursor->txn != nullptr) cursor->txn->family.note_user();
    return call();
  });
}

// LMDB ignores a wrong key if the value keeps its size. Otherwise it stores that key, in or out of order.
int replace_current(MDB_cursor* cursor, Bytes key, MDB_val* data) {
  MDB_val current_key{};
  MDB_val current_value{};
  if (const int code = move(cursor, &current_key, &current_value, MDB_GET_CURRENT)) return code;
  if (key != from_lmdb(&current_key) && required(data).mv_size != current_value.mv_size) {
    refuse(EINVAL, "with MDB_CURRENT, the key must be the cursor's");
  }
  return cursor->txn->put(cursor->dbi, &current_key, data, 0);
}

}  // namespace

int mdb_cursor_open(MDB_txn* txn, MDB_dbi dbi, MDB_cursor** cursor) {
  PASS_ON_IF_REAL(mdb_cursor_open, txn, dbi, cursor);
  return guarded_blind(txn, [&] {
    MDB_cursor*& result = required(cursor);
    require_walkable(*txn, dbi);
    auto created = std::make_unique<MDB_cursor>(MDB_cursor{{}, txn, dbi, !txn->read_only, txn->family.mutex});
    if (created->writes) txn->family.cursors[dbi].push_back(created.get());
    result = created.release();
  });
}

// A read cursor's transaction may be gone. A write cursor that came from a parent is left for the parent to
// end.
void mdb_cursor_close(MDB_cursor* cursor) {
  PASS_ON_IF_REAL(mdb_cursor_close, cursor);
  if (cursor == nullptr) return;
  const InCall in_call;
  if (cursor->writes) {
    if (cursor->txn == nullptr || cursor->txn->inherited_places.contains(cursor)) return;
    std::vector<MDB_cursor*>& listed = cursor->txn->family.cursors[cursor->dbi];
    listed.erase(std::find(listed.rbegin(), listed.rend(), cursor).base() - 1);
  }
  guarded(cursor, [&] { cursor->reset(); });
  delete cursor;
}

int mdb_cursor_renew(MDB_txn* txn, MDB_cursor* cursor) {
  PASS_ON_IF_REAL(mdb_cursor_renew, txn, cursor);
  return guarded([&] {
    if (required(cursor).writes || !required(txn).read_only) refuse(EINVAL, "only read cursors are renewed");
    require_walkable(*txn, cursor->dbi);
    guarded(cursor, [&] { cursor->reset(); });
    cursor->txn = txn;
    cursor->mutex = txn->family.mutex;
  });
}

MDB_txn* mdb_cursor_txn(MDB_cursor* cursor) {
  PASS_ON_IF_REAL(mdb_cursor_txn, cursor);
  return cursor != nullptr ? cursor->txn : nullptr;
}

MDB_dbi mdb_cursor_dbi(MDB_cursor* cursor) {
  PASS_ON_IF_REAL(mdb_cursor_dbi, cursor);
  return cursor->dbi;
}

int mdb_cursor_get(MDB_cursor* cursor, MDB_val* key, MDB_val* data, MDB_cursor_op op) {
  PASS_ON_IF_REAL(mdb_cursor_get, cursor, key, data, op);
  return guarded(cursor, [&] { return move(cursor, key, data, op); });
}

int mdb_cursor_put(MDB_cursor* cursor, MDB_val* key, MDB_val* data, unsigned flags) {
  PASS_ON_IF_REAL(mdb_cursor_put, cursor, key, data, flags);
  return guarded(cursor, [&] {
    MDB_txn& txn = txn_of(cursor);
    if ((flags & MDB_MULTIPLE) != 0) refuse(MDB_INCOMPATIBLE, "it needs sorted duplicates");
    txn.writing();
    const Bytes given = key_from_lmdb(key);
    // Together with any other flag, LMDB ignores this one.
    if (flags == MDB_CURRENT) return replace_current(cursor, given, data);
    const int code = txn.put(cursor->dbi, key, data, flags);
    if (code == MDB_KEYEXIST && (flags & MDB_APPEND) != 0) {
      move_quietly(cursor, nullptr, MDB_LAST);
      cursor->place.sent_to_end = true;
    } else {
      cursor->go_to(StoredKey(given, txn.view(cursor->dbi).is_reversed()));
      if (code == MDB_SUCCESS) cursor->place.deleted = false;
    }
    return code;
  });
}

int mdb_cursor_del(MDB_cursor* cursor, unsigned flags) {
  PASS_ON_IF_REAL(mdb_cursor_del, cursor, flags);
  return guarded(cursor, [&] {
    txn_of(cursor).writing();
    MDB_val key{};
    if (const int code = move_quietly(cursor, &key, MDB_GET_CURRENT)) return code;
    return cursor->txn->erase(cursor->dbi, from_lmdb(&key));
  });
}

int mdb_cursor_count(MDB_cursor* cursor, size_t* count) {
  PASS_ON_IF_REAL(mdb_cursor_count, cursor, count);
  return guarded(
      [&] { refuse(cursor != nullptr ? MDB_INCOMPATIBLE : EINVAL, "it needs sorted duplicates"); });
}
