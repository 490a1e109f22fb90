// The one place where the store's exceptions become SQLite's codes.
#include "sqlite_rows/store/calls.h"

#include "sqlite/errors.h"
#include "sqlite/ruby.h"
#include "sqlite_rows/store/opaque.h"
#include "sqlite_rows/store/refusal.h"

namespace {

using namespace wharf;
using sqlite_rows::Refusal;

constexpr size_t spare_cursors_max = 8;

int guarded_as_it_is(RowsStore& store, const auto& call) {
  return sqlite::guarded(SQLITE_IOERR, [&] {
    store.message.clear();
    try {
      return call(), SQLITE_OK;
    } catch (const Refusal& refusal) {
      store.message = refusal.what();
      return refusal.code();
    } catch (const Error& error) {
      if (error.code() == Errc::conflict) return SQLITE_BUSY_SNAPSHOT;
      // Where any host may write, a failover is one more conflict.
      if (error.code() == Errc::not_primary && store.view().has_other_hosts()) return SQLITE_BUSY_SNAPSHOT;
      if (error.code() == Errc::interrupted) return SQLITE_BUSY;  // the busy timeout is up
      store.message = error.what();
      throw;
    }
  });
}

int guarded(RowsStore& store, const auto& call) {
  return guarded_as_it_is(store, [&] { store.store_patches(), call(); });
}

int guarded_read(RowsCursor& cursor, const auto& read) {
  return guarded(cursor.owner, [&] { cursor.owner.count_read(), read(); });
}

int guarded_write(RowsCursor& cursor, const auto& write) {
  return guarded(cursor.owner, [&] { cursor.owner.count_write(), write(); });
}

Bytes bytes_at(const void* start, size_t size) {
  return {static_cast<const char*>(start), size};
}

}  // namespace

void rows_tell_handlers_by(RowsStore* store, int (*is_programs)(void* argument)) {
  store->busy_handler().is_programs = is_programs;
}

void rows_resume_jump() {
  sqlite::resume_jump();
}

void rows_on_pragma(RowsStore* store, int (*answer)(void* context, char** words), void* context) {
  store->answer_pragma = answer;
  store->pragma_context = context;
}

const char* rows_message(const RowsStore* store) {
  return store->message.c_str();
}

RowsAccess rows_access(const RowsStore* store) {
  return store->view().access();
}

int rows_begin(RowsStore* store, RowsAccess access, int is_replay) {
  return guarded(*store, [&] { store->begin(access, is_replay != 0); });
}

int rows_take_turn(RowsStore* store) {
  return guarded(*store, [&] { store->take_turn(); });
}

int rows_open_savepoints(RowsStore* store, int count) {
  return guarded(*store, [&] { store->view().open_savepoints(count); });
}

int rows_release(RowsStore* store, int savepoint) {
  return guarded(*store, [&] { store->view().release(savepoint); });
}

int rows_roll_back_to(RowsStore* store, int savepoint) {
  return guarded(*store, [&] { store->roll_back_to(savepoint); });
}

int rows_commit(RowsStore* store, int keeps_view) {
  return guarded(*store, [&] { store->commit(keeps_view != 0); });
}

int rows_keep_only_view(RowsStore* store) {
  return guarded(*store, [&] { store->keep_only_view(); });
}

void rows_end(RowsStore* store) {
  const InCall in_call;
  store->end();
}

int rows_set_kind(RowsStore* store, uint64_t kind) {
  return guarded(*store, [&] { store->view().set_kind(kind); });
}

int rows_note_step(RowsStore* store, uint64_t code) {
  return guarded(*store, [&] { store->view().note_step(code); });
}

int rows_mark(RowsStore* store) {
  return guarded(*store, [&] { store->mark(); });
}

int rows_secure(RowsStore* store, int* is_current) {
  return guarded(*store, [&] { *is_current = store->view().secure() ? 1 : 0; });
}

int rows_retract(RowsStore* store, int* has_advanced) {
  return guarded(*store, [&] { *has_advanced = store->retract() ? 1 : 0; });
}

int rows_await_durable(RowsStore* store) {
  return guarded(*store, [&] { store->view().await_durable(); });
}

void rows_keep_locks(RowsStore* store, int keeps) {
  if (!store->view().has_kept_locks()) return store->view().keep_locks(keeps != 0);  // it only sets a flag
  const InCall in_call;
  store->view().keep_locks(keeps != 0);
}

// These two fail only in a forked child, as does the next call that matters.
void rows_note_repeat(RowsStore* store, int showed_the_same) {
  guarded(*store, [&] { store->view().note_repeat(showed_the_same != 0); });
}

int rows_is_steady(RowsStore* store) {
  bool is_steady = false;
  guarded(*store, [&] { is_steady = store->view().is_steady(); });
  return is_steady ? 1 : 0;
}

int rows_next_rowid(RowsStore* store, uint32_t tree, const int64_t* floor, const char* name, int64_t* rowid,
                    int* has_chosen) {
  return guarded(*store, [&] {
    const std::optional<int64_t> next = store->rowids().next(
        store->tree_to_write(tree, 0).table,
        floor != nullptr ? std::optional(store->rowids().current_floor(name, *floor)) : std::nullopt);
    *rowid = next.value_or(0);
    *has_chosen = next ? 1 : 0;
  });
}

int rows_has_drawn_in_order(RowsStore* store) {
  return store->rowids().has_drawn_in_order() ? 1 : 0;
}

int rows_open_sequences(RowsStore* store, uint32_t tree, int is_autoincrement) {
  return guarded(*store, [&] { store->open_sequences(tree, is_autoincrement != 0); });
}

int rows_note_sequence_write(RowsStore* store, int64_t rowid) {
  return guarded(*store, [&] { store->rowids().note_sequence_write(rowid); });
}

int rows_note_use_of_id(RowsStore* store, int64_t rowid) {
  return guarded(*store, [&] { store->rowids().note_use_of_id(rowid); });
}

uint32_t rows_meta(const RowsStore* store, int index) {
  return store->head().meta[index];
}

int rows_set_meta(RowsStore* store, int index, uint32_t value) {
  return guarded(*store, [&] { store->set_meta(index, value); });
}

uint64_t rows_schema_stamp(const RowsStore* store) {
  return store->head().schema_stamp;
}

uint32_t rows_data_version(const RowsStore* store) {
  return store->view().data_version();
}

int rows_create_tree(RowsStore* store, uint32_t* tree) {
  return guarded(*store, [&] { *tree = store->create_tree(); });
}

int rows_drop_tree(RowsStore* store, uint32_t tree) {
  return guarded(*store, [&] { store->drop_tree(tree); });
}

int rows_count_tree(RowsStore* store, uint32_t tree, const volatile int* is_interrupted, int64_t* count) {
  const auto go_on = [&] {
    if (__atomic_load_n(is_interrupted, __ATOMIC_RELAXED) != 0) throw Refusal("", SQLITE_INTERRUPT);
  };
  return guarded(*store, [&] { *count = store->count_rows(tree, go_on); });
}

int rows_clear_tree(RowsStore* store, uint32_t tree) {
  return guarded(*store, [&] { store->clear_tree(tree); });
}

void rows_trip_cursors(RowsStore* store, int code, int only_writers) {
  const InCall in_call;
  for (sqlite_rows::TreeCursor* const cursor : store->cursors()) cursor->trip(code, only_writers != 0);
}

int rows_open_cursor(RowsStore* store, uint32_t tree, const RowsIndex* index, int writes,
                     RowsCursor** cursor) {
  return guarded(*store, [&] {
    auto& spares = store->spare_cursors;
    spares.reserve(spare_cursors_max);
    if (spares.empty()) spares.push_back(std::make_unique<RowsCursor>(*store));
    spares.back()->open(tree, index, writes != 0);
    *cursor = spares.back().release();
    spares.pop_back();
  });
}

void rows_close_cursor(RowsCursor* cursor) {
  const InCall in_call;
  std::unique_ptr<RowsCursor> owned(cursor);
  auto& spares = cursor->owner.spare_cursors;
  if (cursor->close() && spares.size() < spare_cursors_max) spares.push_back(std::move(owned));
}

const RowsPosition* rows_position(const RowsCursor* cursor) {
  return &cursor->position();
}

int rows_seek_rowid(RowsCursor* cursor, int64_t rowid) {
  return guarded_read(*cursor, [&] { cursor->seek_rowid(rowid); });
}

int rows_seek_key(RowsCursor* cursor, const RowsValue* values, size_t count, RowsSeek seek, int only_matches,
                  size_t* compared) {
  return guarded_read(*cursor, [&] {
    *compared = cursor->seek_key({values, count}, seek, only_matches != 0);
  });
}

int rows_seek_edge(RowsCursor* cursor, int is_last) {
  return guarded_read(*cursor, [&] { cursor->seek_edge(is_last != 0); });
}

int rows_step(RowsCursor* cursor, int is_backward) {
  if (cursor->try_step(is_backward != 0)) return SQLITE_OK;
  return guarded_read(*cursor, [&] { cursor->step(is_backward != 0); });
}

int rows_restore(RowsCursor* cursor) {
  return guarded(cursor->owner, [&] { cursor->restore(); });
}

void rows_forget_place(RowsCursor* cursor) {
  cursor->forget_place();
}

int rows_put_row(RowsCursor* cursor, int64_t rowid, const void* record, size_t size, size_t zeros) {
  return guarded_write(*cursor, [&] { cursor->put_row(rowid, bytes_at(record, size), zeros); });
}

int rows_put_entry(RowsCursor* cursor, const void* record, size_t size) {
  return guarded_write(*cursor, [&] { cursor->put_entry(bytes_at(record, size)); });
}

int rows_erase(RowsCursor* cursor) {
  return guarded_write(*cursor, [&] { cursor->erase(); });
}

void rows_pin(RowsCursor* cursor, int is_pinned) {
  cursor->pin(is_pinned != 0);
}

void rows_serve_blob(RowsCursor* cursor) {
  cursor->serve_blob();
}

int rows_patch(RowsCursor* cursor, size_t offset, const void* bytes, size_t size) {
  return guarded_as_it_is(cursor->owner, [&] { cursor->patch(offset, bytes_at(bytes, size)); });
}

int rows_store_patches(RowsStore* store) {
  return guarded(*store, [] {});
}
