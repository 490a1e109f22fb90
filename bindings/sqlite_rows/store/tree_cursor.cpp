#include "sqlite_rows/store/tree_cursor.h"

#include <utility>

#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {

TreeCursor::TreeCursor(Store& store, uint32_t tree, const RowsIndex* index, bool writes)
    : store_(store), tree_(tree), writes_(writes) {
  if (index != nullptr) {
    fields_.assign(index->fields, index->fields + index->field_count);
    key_fields_ = index->key_fields;
    make_key_ = [this](Bytes record) {
      return key_of(values_of(record), fields_, this->tree()->key_fields).bytes;
    };
  }
  settle(ROWS_NOWHERE);
  store.cursors().push_back(this);
}

TreeCursor::~TreeCursor() {
  std::erase(store_.cursors(), this);
}

const Store::Tree* TreeCursor::tree() {
  if (fault_ != SQLITE_OK) throw Refusal("", fault_);
  return store_.find_tree(tree_, key_fields_ != 0);
}

const Store::Tree& TreeCursor::tree_to_write() {
  if (fault_ != SQLITE_OK) throw Refusal("", fault_);
  if (!writes_) throw Refusal("", SQLITE_READONLY);
  for (const TreeCursor* const other : store_.cursors()) {
    if (other != this) other->check_not_pinned_on(tree_);
  }
  return store_.tree_to_write(tree_, key_fields_);
}

void TreeCursor::settle(RowsPlace place) {
  position_ = {.record = entry_.record.data(), .record_size = static_cast<uint32_t>(entry_.record.size())};
  if (key_fields_ == 0 && (place == ROWS_ON_ROW || place == ROWS_ON_DELETED))
    position_.rowid = rowid_of_key(entry_.key);
  position_.place = place;
}

void TreeCursor::limit_to(Bytes prefix, bool is_whole_key) {
  if (prefix != limit_) walk_.reset();
  limit_ = prefix;
  is_limit_whole_key_ = is_whole_key;
  is_walk_here_ = false;
}

void TreeCursor::find(std::string key) {
  forget_place();
  const Store::Tree* const found = tree();
  std::optional<std::string> record;
  if (found != nullptr) record = find_record(*store_.view().reader(), found->table, key, make_key_);
  const RowsPlace place = record ? ROWS_ON_ROW : ROWS_IN_GAP;
  entry_ = {std::move(key), std::move(record).value_or("")};
  settle(place);
}

// `how` moves the walk.
void TreeCursor::move(const auto& how) {
  forget_place();
  const Store::Tree* const found = tree();
  if (found == nullptr) return;
  if (!walk_) walk_.emplace(*store_.view().reader(), found->table, limit_, make_key_);
  try {
    is_walk_here_ = how(*walk_);
  } catch (...) {
    settle(ROWS_NOWHERE);  // the record may have been replaced
    throw;
  }
  settle(is_walk_here_ ? ROWS_ON_ROW : ROWS_NOWHERE);
}

void TreeCursor::seek_rowid(int64_t rowid) {
  limit_to("", false);
  find(key_of_rowid(rowid));
}

size_t TreeCursor::seek_key(std::span<const Value> values, RowsSeek seek, bool only_matches) {
  const Store::Tree* const found = tree();
  KeyPrefix key =
      key_of(values, fields_, found != nullptr && found->key_fields != 0 ? found->key_fields : key_fields_);
  if (key.is_whole) {
    limit_to("", only_matches);
    find(std::move(key.bytes));
    return key.fields;
  }
  if (seek == ROWS_SEEK_MATCH) {
    limit_to(key.bytes, false);
    move([&](EntryWalk& walk) { return walk.seek(key.bytes, entry_); });
    limit_to("", false);
    if (position_.place == ROWS_ON_ROW) return key.fields;
  } else {
    limit_to(only_matches ? Bytes(key.bytes) : "", false);
  }
  entry_.key = seek == ROWS_SEEK_AFTER ? Range::prefix(key.bytes).end.value_or("\xff") : key.bytes;
  settle(ROWS_IN_GAP);
  return key.fields;
}

void TreeCursor::seek_edge(bool is_last) {
  limit_to("", false);
  move([&](EntryWalk& walk) {
    return is_last ? walk.seek_before(std::nullopt, entry_) : walk.seek("", entry_);
  });
}

void TreeCursor::step(bool is_backward) {
  const RowsPlace from = position_.place;
  if (fault_ == SQLITE_OK && (from == ROWS_NOWHERE || is_limit_whole_key_)) return forget_place();
  move([&](EntryWalk& walk) {
    if (is_walk_here_) return walk.step(is_backward, entry_);
    const std::string key = is_backward || from == ROWS_IN_GAP ? entry_.key : entry_.key + '\0';
    return is_backward ? walk.seek_before(key, entry_) : walk.seek(key, entry_);
  });
}

void TreeCursor::restore() {
  if (position_.place == ROWS_IN_GAP || fault_ != SQLITE_OK) return step(true);
  if (position_.place == ROWS_NOWHERE || position_.is_stale == 0) return;
  find(entry_.key);
  if (position_.place == ROWS_IN_GAP) settle(ROWS_ON_DELETED);
}

void TreeCursor::tell_of_write(bool is_patch) {
  if (walk_) walk_->note_write();
  for (TreeCursor* const other : store_.cursors()) {
    if (other != this) other->note_write(tree_, entry_.key, is_patch);
  }
}

void TreeCursor::store(const Store::Tree& tree, Entry entry, bool is_patch) {
  sqlite_rows::put_entry(store_.view().writer(), tree.table, entry.key, entry.record, make_key_);
  if (position_.place == ROWS_NOWHERE || entry.key != entry_.key) limit_to("", false);
  entry_ = std::move(entry);
  settle(ROWS_ON_ROW);
  tell_of_write(is_patch);
}

void TreeCursor::put_row(int64_t rowid, std::string record) {
  store(tree_to_write(), {key_of_rowid(rowid), std::move(record)}, false);
}

void TreeCursor::put_entry(Bytes record) {
  const Store::Tree& tree = tree_to_write();
  Entry entry{make_key_(record), std::string(record)};
  if (tree.key_fields < key_fields_) {
    const std::optional<std::string> other =
        find_record(store_.view().writer(), tree.table, entry.key, make_key_);
    if (other && *other != record)
      throw Refusal("an index was built as unique, and its definition has been edited since; run REINDEX");
  }
  store(tree, std::move(entry), false);
}

void TreeCursor::erase() {
  const Store::Tree& tree = tree_to_write();
  if (position_.place != ROWS_ON_ROW) return;
  erase_entry(store_.view().writer(), tree.table, entry_.key);
  position_.place = ROWS_ON_DELETED;
  tell_of_write(false);
}

void TreeCursor::patch(size_t offset, Bytes bytes) {
  restore();
  if (position_.place != ROWS_ON_ROW || offset + bytes.size() > entry_.record.size())
    throw Refusal("", SQLITE_ABORT);
  const Store::Tree& tree = tree_to_write();
  Entry patched = entry_;
  patched.record.replace(offset, bytes.size(), bytes);
  store(tree, std::move(patched), true);
}

void TreeCursor::trip(int code, bool only_writers) noexcept {
  if (only_writers && !writes_) return;
  fault_ = code;
  forget_place();
  note_new_view();
}

void TreeCursor::note_new_view() noexcept {
  walk_.reset();
  is_walk_here_ = false;
  position_.is_stale = 1;
}

void TreeCursor::note_write(uint32_t tree, std::optional<Bytes> key, bool is_patch) noexcept {
  if (tree != tree_) return;
  if (walk_) walk_->note_write();
  if (key && *key != entry_.key) return;
  position_.is_stale = 1;
  if (serves_blob_ && !is_patch) forget_place();
}

void TreeCursor::check_not_pinned_on(uint32_t tree) const {
  if (is_pinned_ && tree == tree_) throw Refusal("", SQLITE_CONSTRAINT_PINNED);
}

}  // namespace wharf::sqlite_rows
