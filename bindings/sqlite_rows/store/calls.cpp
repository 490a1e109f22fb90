// The one place where the store's exceptions become SQLite's codes.
#include "sqlite_rows/store/calls.h"

#include "sqlite/errors.h"
#include "sqlite_rows/store/opaque.h"
#include "sqlite_rows/store/refusal.h"

namespace {

using namespace wharf;
using sqlite_rows::Refusal;

int guarded(RowsStore& store, const auto& call) {
  return sqlite::guarded(SQLITE_IOERR, [&] {
    store.message.clear();
    try {
      return call(), SQLITE_OK;
    } catch (const Refusal& refusal) {
      store.message = refusal.what();
      return refusal.code();
    } catch (const Error& error) {
      if (error.code() == Errc::conflict) return SQLITE_BUSY_SNAPSHOT;
      if (error.code() == Errc::interrupted) return SQLITE_BUSY;  // the busy timeout is up
      store.message = error.what();
      throw;
    }
  });
}

Bytes bytes_at(const void* start, size_t size) {
  return {static_cast<const char*>(start), size};
}

}  // namespace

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

int rows_begin(RowsStore* store, RowsAccess access) {
  return guarded(*store, [&] { store->begin(access); });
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

int rows_count_tree(RowsStore* store, uint32_t tree, int64_t* count) {
  return guarded(*store, [&] { *count = store->count_rows(tree); });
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
  return guarded(*store, [&] { *cursor = new RowsCursor(*store, tree, index, writes != 0); });
}

void rows_close_cursor(RowsCursor* cursor) {
  const InCall in_call;
  delete cursor;
}

const RowsPosition* rows_position(const RowsCursor* cursor) {
  return &cursor->position();
}

int rows_seek_rowid(RowsCursor* cursor, int64_t rowid) {
  return guarded(cursor->owner, [&] { cursor->seek_rowid(rowid); });
}

int rows_seek_key(RowsCursor* cursor, const RowsValue* values, size_t count, RowsSeek seek, int only_matches,
                  size_t* compared) {
  return guarded(cursor->owner, [&] {
    *compared = cursor->seek_key({values, count}, seek, only_matches != 0);
  });
}

int rows_seek_edge(RowsCursor* cursor, int is_last) {
  return guarded(cursor->owner, [&] { cursor->seek_edge(is_last != 0); });
}

int rows_step(RowsCursor* cursor, int is_backward) {
  return guarded(cursor->owner, [&] { cursor->step(is_backward != 0); });
}

int rows_restore(RowsCursor* cursor) {
  return guarded(cursor->owner, [&] { cursor->restore(); });
}

void rows_forget_place(RowsCursor* cursor) {
  cursor->forget_place();
}

int rows_put_row(RowsCursor* cursor, int64_t rowid, const void* record, size_t size, size_t zeros) {
  return guarded(cursor->owner, [&] {
    std::string whole(bytes_at(record, size));
    whole.resize(size + zeros);
    cursor->put_row(rowid, std::move(whole));
  });
}

int rows_put_entry(RowsCursor* cursor, const void* record, size_t size) {
  return guarded(cursor->owner, [&] { cursor->put_entry(bytes_at(record, size)); });
}

int rows_erase(RowsCursor* cursor) {
  return guarded(cursor->owner, [&] { cursor->erase(); });
}

void rows_pin(RowsCursor* cursor, int is_pinned) {
  cursor->pin(is_pinned != 0);
}

void rows_serve_blob(RowsCursor* cursor) {
  cursor->serve_blob();
}

int rows_patch(RowsCursor* cursor, size_t offset, const void* bytes, size_t size) {
  return guarded(cursor->owner, [&] { cursor->patch(offset, bytes_at(bytes, size)); });
}
