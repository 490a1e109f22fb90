// Snapshots, transactions and cursors.
#include <algorithm>

#include "c/handles.h"

using namespace wharf;
using namespace wharf::c;

namespace {

wharf_status begin(wharf_txn** txn, const auto& start) {
  *txn = nullptr;
  return guarded([&] {
    auto handle = std::make_unique<wharf_txn>();
    start(*handle);
    *txn = handle.release();
  });
}

void adopt(wharf_txn& handle, Transaction transaction) {
  handle.reader = handle.writer = &handle.transaction.emplace(std::move(transaction));
}

bool is_borrowed(const wharf_txn& txn) {
  return !txn.snapshot && !txn.transaction;
}

wharf_status commit_and_free(wharf_txn* txn, wharf_position* out, const auto& commit) {
  const wharf_status status = guarded([&] { deliver(commit(writer_of(txn)), out); });
  if (!is_borrowed(*txn)) delete txn;  // a body's commit is refused, and leaves its writes to the update
  return status;
}

auto as_body(auto body, void* context) {
  return [=](Transaction& transaction, auto... index) -> void {
    wharf_txn borrowed{&transaction, &transaction};
    if (const wharf_status status = body(context, &borrowed, index...); status != WHARF_OK)
      throw Stopped{status};
  };
}

wharf_status open_cursor(wharf_txn* txn, wharf_table table, wharf_cursor** cursor, const auto& range) {
  *cursor = nullptr;
  return guarded([&] { *cursor = new wharf_cursor{txn->reader->scan({table}, range())}; });
}

wharf_status move_cursor(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value, const auto& move) {
  return guarded([&] {
    if (!move()) return false;
    if (key != nullptr) *key = to_c(cursor->key());
    if (value != nullptr) *value = to_c(cursor->value());
    return true;
  });
}

wharf_status begin_fresh(wharf_db* db, const Freshness& freshness, wharf_txn** txn) {
  return begin(txn,
               [&](wharf_txn& handle) { handle.reader = &handle.snapshot.emplace(db->snapshot(freshness)); });
}

}  // namespace

wharf_status wharf_snapshot(wharf_db* db, wharf_txn** txn) {
  return begin(txn, [&](wharf_txn& handle) { handle.reader = &handle.snapshot.emplace(db->snapshot()); });
}

wharf_status wharf_snapshot_local(wharf_db* db, wharf_txn** txn) {
  return begin_fresh(db, Freshness::local(), txn);
}

wharf_status wharf_snapshot_latest(wharf_db* db, wharf_txn** txn) {
  return begin_fresh(db, Freshness::latest(), txn);
}

wharf_status wharf_snapshot_at_least(wharf_db* db, wharf_ticket ticket, wharf_txn** txn) {
  return begin_fresh(db, Freshness::at_least(Ticket{.token = ticket}), txn);
}

wharf_status wharf_snapshot_at_least_point(wharf_db* db, wharf_point point, wharf_txn** txn) {
  return begin_fresh(db, Freshness::at_least(Point{point.epoch, point.number}), txn);
}

wharf_status wharf_begin(wharf_db* db, wharf_txn** txn) {
  return begin(txn, [&](wharf_txn& handle) { adopt(handle, db->begin()); });
}

wharf_status wharf_begin_durable(wharf_db* db, wharf_txn** txn) {
  return begin(txn, [&](wharf_txn& handle) { adopt(handle, db->begin_durable()); });
}

wharf_status wharf_begin_exclusive(wharf_db* db, wharf_txn** txn) {
  return begin(txn, [&](wharf_txn& handle) { adopt(handle, db->begin_exclusive()); });
}

wharf_status wharf_begin_exclusive_ordered(wharf_db* db, wharf_txn** txn) {
  return begin(txn, [&](wharf_txn& handle) { adopt(handle, db->begin_exclusive(Sees::ordered)); });
}

wharf_status wharf_begin_exclusive_with(wharf_db* db, unsigned flags, int64_t timeout_ms,
                                        uint32_t (*more_time)(void* context), void* context,
                                        wharf_txn** txn) {
  using std::chrono::milliseconds;
  return begin(txn, [&](wharf_txn& handle) {
    if (flags > (WHARF_SEES_ORDERED | WHARF_TENTATIVE))
      throw Error(Errc::invalid_argument, "the only flags are WHARF_SEES_ORDERED and WHARF_TENTATIVE");
    ExclusiveOptions options{.sees = (flags & WHARF_SEES_ORDERED) != 0 ? Sees::ordered : Sees::durable,
                             .tentative = (flags & WHARF_TENTATIVE) != 0};
    if (timeout_ms >= 0) options.timeout = milliseconds(std::min(timeout_ms, INT64_MAX / 1'000'000));
    if (more_time != nullptr) options.more_time = [=] { return milliseconds(more_time(context)); };
    adopt(handle, db->begin_exclusive(options));
  });
}

wharf_status wharf_confirm(wharf_txn* txn) {
  return guarded([&] { return writer_of(txn).confirm(); });
}

wharf_status wharf_commit_and_read(wharf_txn* txn, wharf_txn** snapshot) {
  const wharf_status status = begin(snapshot, [&](wharf_txn& handle) {
    handle.reader = &handle.snapshot.emplace(writer_of(txn).commit_and_read());
  });
  if (!is_borrowed(*txn)) delete txn;
  return status;
}

wharf_status wharf_commit(wharf_txn* txn, wharf_position* position) {
  return commit_and_free(txn, position, [](Transaction& writer) { return writer.commit(); });
}

wharf_status wharf_commit_deferred(wharf_txn* txn, wharf_ticket* ticket) {
  return commit_and_free(txn, ticket, [](Transaction& writer) { return writer.commit_deferred().token; });
}

void wharf_end(wharf_txn* txn) {
  if (txn == nullptr) return;
  if (is_borrowed(*txn)) {
    txn->writer->rollback();
  } else {
    delete txn;
  }
}

wharf_status wharf_update(wharf_db* db, wharf_update_body body, void* context, wharf_position* position) {
  return guarded([&] { deliver(db->update(as_body(body, context)), position); });
}

wharf_status wharf_update_within(wharf_db* db, int64_t limit_ns, wharf_update_body body, void* context,
                                 wharf_position* position) {
  return guarded(
      [&] { deliver(db->update(as_body(body, context), std::chrono::nanoseconds(limit_ns)), position); });
}

wharf_status wharf_update_deferred(wharf_db* db, wharf_update_body body, void* context,
                                   wharf_ticket* ticket) {
  return guarded([&] { deliver(db->update_deferred(as_body(body, context)).token, ticket); });
}

wharf_status wharf_update_many(wharf_db* db, size_t count, wharf_indexed_body body, void* context,
                               wharf_ticket* tickets, size_t* ordered) {
  std::vector<Ticket> whole;
  const wharf_status status = guarded([&] { db->update_many(count, as_body(body, context), whole); });
  if (tickets != nullptr) std::ranges::transform(whole, tickets, &Ticket::token);
  if (ordered != nullptr) *ordered = whole.size();
  return status;
}

wharf_status wharf_get(wharf_txn* txn, wharf_table table, wharf_bytes key, wharf_bytes* value) {
  return guarded([&] {
    const std::optional<Bytes> found = txn->reader->peek({table}, from_c(key));
    if (found) *value = to_c(*found);
    return found.has_value();
  });
}

wharf_status wharf_get_many(wharf_txn* txn, wharf_table table, const wharf_bytes* keys, size_t count,
                            wharf_bytes* values) {
  return guarded([&] {
    std::vector<Bytes> wanted(count);
    std::transform(keys, keys + count, wanted.begin(), [](wharf_bytes key) { return from_c(key); });
    txn->many = txn->reader->get_many({table}, wanted);
    std::ranges::transform(txn->many, values,
                           [](const auto& value) { return value ? to_c(*value) : wharf_bytes{}; });
  });
}

wharf_status wharf_find_table(wharf_txn* txn, const char* name, wharf_table* table) {
  return guarded([&] {
    const std::optional<Table> found = txn->reader->find_table(name);
    if (found) *table = found->id;
    return found.has_value();
  });
}

wharf_status wharf_list_tables(wharf_txn* txn, wharf_field_visitor visit, void* context) {
  return guarded([&] {
    const Reporter report{visit, context};
    for (const std::string& name : txn->reader->table_names()) {
      report("name", name);
      report("id", txn->reader->find_table(name).value_or(Table{}).id);
    }
  });
}

wharf_status wharf_txn_position(wharf_txn* txn, wharf_position* position) {
  return guarded([&] { deliver(txn->reader->position(), position); });
}

wharf_status wharf_txn_point(wharf_txn* txn, wharf_point* point) {
  return guarded([&] { deliver(txn->reader->point(), point); });
}

wharf_status wharf_put(wharf_txn* txn, wharf_table table, wharf_bytes key, wharf_bytes value) {
  return guarded([&] { writer_of(txn).put({table}, from_c(key), from_c(value)); });
}

wharf_status wharf_erase(wharf_txn* txn, wharf_table table, wharf_bytes key) {
  return guarded([&] { writer_of(txn).erase({table}, from_c(key)); });
}

wharf_status wharf_erase_range(wharf_txn* txn, wharf_table table, const wharf_bytes* begin,
                               const wharf_bytes* end) {
  return guarded([&] { writer_of(txn).erase({table}, range_of(begin, end)); });
}

wharf_status wharf_erase_prefix(wharf_txn* txn, wharf_table table, wharf_bytes prefix) {
  return guarded([&] { writer_of(txn).erase({table}, Range::prefix(from_c(prefix))); });
}

wharf_status wharf_add(wharf_txn* txn, wharf_table table, wharf_bytes key, int64_t amount) {
  return guarded([&] { writer_of(txn).add({table}, from_c(key), amount); });
}

wharf_status wharf_create_table(wharf_txn* txn, const char* name, wharf_table* table) {
  return guarded([&] { *table = writer_of(txn).create_table(name).id; });
}

wharf_status wharf_drop_table(wharf_txn* txn, wharf_table table) {
  return guarded([&] { writer_of(txn).drop_table({table}); });
}

wharf_status wharf_savepoint(wharf_txn* txn, uint64_t* savepoint) {
  return guarded([&] { *savepoint = writer_of(txn).savepoint().id; });
}

wharf_status wharf_rollback_to(wharf_txn* txn, uint64_t savepoint) {
  return guarded([&] { writer_of(txn).rollback_to({savepoint}); });
}

wharf_status wharf_scan(wharf_txn* txn, wharf_table table, const wharf_bytes* begin, const wharf_bytes* end,
                        wharf_cursor** cursor) {
  return open_cursor(txn, table, cursor, [&] { return range_of(begin, end); });
}

wharf_status wharf_scan_prefix(wharf_txn* txn, wharf_table table, wharf_bytes prefix, wharf_cursor** cursor) {
  return open_cursor(txn, table, cursor, [&] { return Range::prefix(from_c(prefix)); });
}

wharf_status wharf_cursor_first(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->first(); });
}

wharf_status wharf_cursor_last(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->last(); });
}

wharf_status wharf_cursor_seek(wharf_cursor* cursor, wharf_bytes target, wharf_bytes* key,
                               wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->seek(from_c(target)); });
}

wharf_status wharf_cursor_seek_before(wharf_cursor* cursor, wharf_bytes target, wharf_bytes* key,
                                      wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->seek_before(from_c(target)); });
}

wharf_status wharf_cursor_next(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->next(); });
}

wharf_status wharf_cursor_previous(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->previous(); });
}

wharf_status wharf_cursor_current(wharf_cursor* cursor, wharf_bytes* key, wharf_bytes* value) {
  return move_cursor(cursor, key, value, [&] { return cursor->valid(); });
}

void wharf_cursor_close(wharf_cursor* cursor) {
  delete cursor;
}
