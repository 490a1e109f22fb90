#include "sqlite_rows/store/tree_cursor.h"

#include <algorithm>
#include <utility>

#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {
namespace {

constexpr size_t kept_bytes_max = 64 << 10;
constexpr size_t ahead_bytes_max = 8 << 10;
constexpr uint64_t ahead_rows_max = 128;
// It reads one row ahead for each so many that it has stepped through. Reads that are validated must grow far more slowly.
constexpr uint64_t steps_per_row_ahead = 2, steps_per_validated_row_ahead = 128;
constexpr uint64_t ahead_rows_min = 4;

}  // namespace

void TreeCursor::open(uint32_t tree, const RowsIndex* index, bool writes) {
  codec_.fields.clear();
  if (index != nullptr) codec_.fields.assign(index->fields, index->fields + index->field_count);
  key_fields_ = index != nullptr ? index->key_fields : 0;
  tree_ = tree;
  writes_ = writes;
  fault_ = SQLITE_OK;
  is_pinned_ = serves_blob_ = false;
  entry_.record.clear();
  limit_to("", false);
  settle(ROWS_NOWHERE);
  store_.cursors().push_back(this);
}

bool TreeCursor::close() noexcept {
  note_new_view();
  std::erase(store_.cursors(), this);
  return entry_.key.capacity() + entry_.record.capacity() + new_key_.capacity() + ahead_bytes_.capacity() <=
         kept_bytes_max;
}

const Store::Tree* TreeCursor::tree() {
  if (fault_ != SQLITE_OK) throw Refusal("", fault_);
  if (found_tree_ == nullptr) found_tree_ = store_.find_tree(tree_, key_fields_ != 0);
  if (found_tree_ != nullptr)
    codec_.key_fields = found_tree_->key_fields != 0 ? found_tree_->key_fields : key_fields_;
  return found_tree_;
}

const Store::Tree& TreeCursor::tree_to_write() {
  if (fault_ != SQLITE_OK) throw Refusal("", fault_);
  if (!writes_) throw Refusal("", SQLITE_READONLY);
  for (const TreeCursor* const other : store_.cursors()) {
    if (other != this) other->check_not_pinned_on(tree_);
  }
  end_run();
  found_tree_ = &store_.tree_to_write(tree_, key_fields_);
  return *tree();
}

void TreeCursor::settle(RowsPlace place) {
  position_ = {.record = entry_.record.data(), .record_size = static_cast<uint32_t>(entry_.record.size())};
  if (key_fields_ == 0 && (place == ROWS_ON_ROW || place == ROWS_ON_DELETED))
    position_.rowid = rowid_of_key(entry_.key);
  position_.place = place;
}

// The record stays where SQLite was told that it is.
void TreeCursor::end_run() noexcept {
  run_steps_ = 0;
  if (ahead_.empty()) return;
  const Ahead& row = ahead_[next_ahead_ - 1];  // for whose key it has room
  if (key_fields_ == 0)
    set_key_of_rowid(entry_.key, row.rowid);
  else
    entry_.key.assign(ahead_bytes_, row.record_at + row.record_size, row.key_size);
  is_walk_here_ = is_walk_here_ && next_ahead_ == ahead_.size();
  ahead_.clear();
  next_ahead_ = 0;
}

void TreeCursor::forget_place() noexcept {
  end_run();
  position_.place = ROWS_NOWHERE;
}

void TreeCursor::limit_to(Bytes prefix, bool is_whole_key) {
  end_run();
  if (prefix != limit_) {
    walk_.reset();
    limit_ = prefix;
  }
  is_limit_whole_key_ = is_whole_key;
  is_walk_here_ = false;
}

// The entry whose key it has.
void TreeCursor::find() {
  entry_.record.clear();
  settle(ROWS_NOWHERE);
  const Store::Tree* const found = tree();
  const bool is_there = found != nullptr &&
                        find_record(*store_.view().reader(), found->table, entry_.key, codec_, entry_.record);
  settle(is_there ? ROWS_ON_ROW : ROWS_IN_GAP);
}

// `how` moves the walk.
void TreeCursor::move(const auto& how) {
  position_.place = ROWS_NOWHERE;
  const Store::Tree* const found = tree();
  if (found == nullptr) return;
  if (!walk_) walk_.emplace(*store_.view().reader(), found->table, limit_, codec_);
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
  set_key_of_rowid(entry_.key, rowid);
  find();
}

// The values may point into the cursor's record.
size_t TreeCursor::seek_key(std::span<const Value> values, RowsSeek seek, bool only_matches) {
  forget_place();
  const KeyPrefix key =
      set_key(new_key_, values, codec_.fields, tree() != nullptr ? codec_.key_fields : key_fields_);
  if (key.is_whole) {
    limit_to("", only_matches);
    entry_.key.swap(new_key_);
    find();
    return key.fields;
  }
  if (seek == ROWS_SEEK_MATCH) {
    limit_to(new_key_, false);
    move([&](EntryWalk& walk) { return walk.seek(new_key_, entry_); });
    limit_to("", false);
    if (position_.place == ROWS_ON_ROW) return key.fields;
  } else {
    limit_to(only_matches ? Bytes(new_key_) : "", false);
  }
  entry_.key.swap(new_key_);
  if (seek == ROWS_SEEK_AFTER) entry_.key = Range::prefix(entry_.key).end.value_or("\xff");
  settle(ROWS_IN_GAP);
  return key.fields;
}

void TreeCursor::seek_edge(bool is_last) {
  limit_to("", false);
  move([&](EntryWalk& walk) {
    return is_last ? walk.seek_before(std::nullopt, entry_) : walk.seek("", entry_);
  });
}

// Whatever stops it, an error too, is met again if the VM steps that far.
bool TreeCursor::read_ahead() {
  const bool is_validated = store_.view().access() == ROWS_OPTIMISTIC;
  const uint64_t rows = std::min(
      run_steps_ / (is_validated ? steps_per_validated_row_ahead : steps_per_row_ahead), ahead_rows_max);
  if (rows < ahead_rows_min || !is_walk_here_ || is_long(entry_.key) ||
      position_.record_size > ahead_bytes_max / 8)
    return false;
  position_ = {.record = entry_.record.data()};
  ahead_bytes_.clear();
  const auto keep = [this, rows](Bytes key, Bytes value) {
    is_walk_here_ = !is_long(key) && value.size() <= ahead_bytes_max;
    if (!is_walk_here_) return false;
    const size_t record_at = ahead_bytes_.size();
    codec_.append_record(ahead_bytes_, key, value);
    ahead_.push_back({key_fields_ == 0 ? rowid_of_key(key) : 0, record_at,
                      static_cast<uint32_t>(ahead_bytes_.size() - record_at),
                      static_cast<uint32_t>(key_fields_ == 0 ? 0 : key.size())});
    if (key_fields_ != 0) {
      ahead_bytes_.append(key);
      if (key.size() > entry_.key.capacity()) entry_.key.reserve(key.size());
    }
    return ahead_.size() < rows && ahead_bytes_.size() < ahead_bytes_max;
  };
  try {
    if (!walk_.value().step_while(is_run_backward_, keep)) is_walk_here_ = false;
  } catch (const std::exception&) {
    is_walk_here_ = false;
    ahead_.clear();
  }
  run_steps_ += ahead_.size();
  return try_step(is_run_backward_);
}

void TreeCursor::step(bool is_backward) {
  const RowsPlace from = position_.place;
  if (fault_ == SQLITE_OK && (from == ROWS_NOWHERE || is_limit_whole_key_)) return forget_place();
  const uint64_t steps = is_backward == is_run_backward_ ? run_steps_ + 1 : 1;
  end_run();
  run_steps_ = steps;
  is_run_backward_ = is_backward;
  if (read_ahead()) return;
  move([&](EntryWalk& walk) {
    if (is_walk_here_) return walk.step(is_backward, entry_);
    new_key_ = entry_.key;
    if (!is_backward && from != ROWS_IN_GAP) new_key_.push_back('\0');
    return is_backward ? walk.seek_before(new_key_, entry_) : walk.seek(new_key_, entry_);
  });
}

void TreeCursor::restore() {
  if (position_.place == ROWS_IN_GAP || fault_ != SQLITE_OK) return step(true);
  if (position_.place == ROWS_NOWHERE || position_.is_stale == 0) return;
  find();
  if (position_.place == ROWS_IN_GAP) settle(ROWS_ON_DELETED);
}

void TreeCursor::tell_of_write(bool is_patch) {
  if (walk_) walk_->note_write();
  for (TreeCursor* const other : store_.cursors()) {
    if (other != this) other->note_write(tree_, entry_.key, is_patch);
  }
}

// Of `new_key_`, whose record it has.
void TreeCursor::note_stored(bool is_same_key) {
  if (!is_same_key) limit_to("", false);
  entry_.key.swap(new_key_);
  settle(ROWS_ON_ROW);
  tell_of_write(false);
}

void TreeCursor::put_row(int64_t rowid, Bytes record, size_t zeros) {
  const Table table = tree_to_write().table;
  set_key_of_rowid(new_key_, rowid);
  const bool is_same_key = position_.place != ROWS_NOWHERE && new_key_ == entry_.key;
  position_ = {.record = ""};  // in case of a failure
  entry_.record.assign(record).append(zeros, '\0');
  store_.view().writer().put(table, new_key_, entry_.record);
  note_stored(is_same_key);
}

void TreeCursor::put_entry(Bytes record) {
  const Store::Tree& tree = tree_to_write();
  codec_.set_key_of(new_key_, record);
  if (tree.key_fields < key_fields_) {
    std::string other;
    if (find_record(store_.view().writer(), tree.table, new_key_, codec_, other) && other != record)
      throw Refusal("an index was built as unique, and its definition has been edited since; run REINDEX");
  }
  const bool is_same_key = position_.place != ROWS_NOWHERE && new_key_ == entry_.key;
  position_ = {.record = ""};
  entry_.record.assign(record);
  sqlite_rows::put_entry(store_.view().writer(), tree.table, new_key_, entry_.record, codec_);
  note_stored(is_same_key);
}

void TreeCursor::erase() {
  const Store::Tree& tree = tree_to_write();
  if (position_.place != ROWS_ON_ROW) return;
  erase_entry(store_.view().writer(), tree.table, entry_.key);
  position_.place = ROWS_ON_DELETED;
  tell_of_write(false);
}

// A blob's cursor only seeks, so its record is the entry's.
void TreeCursor::patch(size_t offset, Bytes bytes) {
  if (position_.is_stale != 0) store_.store_patches();
  restore();
  if (position_.place != ROWS_ON_ROW || offset + bytes.size() > entry_.record.size())
    throw Refusal("", SQLITE_ABORT);
  tree_to_write();
  std::ranges::copy(bytes, entry_.record.data() + offset);
  has_patches_ = true;
  store_.note_patches();
  tell_of_write(true);
}

void TreeCursor::store_patches() {
  if (!has_patches_) return;
  store_.view().writer().put(store_.tree_to_write(tree_, 0).table, entry_.key, entry_.record);
  has_patches_ = false;
}

void TreeCursor::trip(int code, bool only_writers) noexcept {
  if (only_writers && !writes_) return;
  fault_ = code;
  forget_place();
  note_new_view();
}

void TreeCursor::note_new_view() noexcept {
  end_run();
  walk_.reset();
  found_tree_ = nullptr;
  is_walk_here_ = has_patches_ = false;
  position_.is_stale = 1;
}

void TreeCursor::note_write(uint32_t tree, std::optional<Bytes> key, bool is_patch) noexcept {
  if (tree != tree_) return;
  end_run();
  if (walk_) walk_->note_write();
  if (key && *key != entry_.key) return;
  position_.is_stale = 1;
  if (serves_blob_ && !is_patch) forget_place();
}

void TreeCursor::check_not_pinned_on(uint32_t tree) const {
  if (is_pinned_ && tree == tree_) throw Refusal("", SQLITE_CONSTRAINT_PINNED);
}

}  // namespace wharf::sqlite_rows
