#include "sqlite_rows/store/store.h"

#include <algorithm>
#include <random>
#include <utility>

#include "api/for_bindings.h"
#include "sqlite_rows/store/entries.h"
#include "sqlite_rows/store/record.h"
#include "sqlite_rows/store/refusal.h"
#include "sqlite_rows/store/tree_cursor.h"

namespace wharf::sqlite_rows {
namespace {

constexpr uint64_t optimistic_writes_max = 1'000'000;  // whose reads take about 100 MB
constexpr uint64_t optimistic_writes_min = 50'000;
constexpr uint64_t memory_per_optimistic_write = 512;
constexpr uint32_t schema_tree = 1;
constexpr size_t schema_counter_index = 1;  // in the head's meta
constexpr Bytes key_fields_key;             // before all entries of an index

std::string name_of(uint32_t tree) {
  return "sqlite.tree." + std::to_string(tree);
}

// It is a multiple of the least.
uint64_t optimistic_writes() {
  const uint64_t fit = usable_memory_bytes() / memory_per_optimistic_write;
  return std::clamp(fit - fit % optimistic_writes_min, optimistic_writes_min, optimistic_writes_max);
}

uint64_t random_stamp() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(1)(source);
}

}  // namespace

Store::Store(const char* path, int flags) : path_(path), handle_(nullptr, path, flags, [this] { end(); }) {}

Layout Store::layout() const {
  if (handle_.is_empty()) return Layout::none;
  Database database = handle_.database();
  Snapshot brief = snapshot_needing_no_host(database);
  return layout_of(brief);
}

void Store::read_head() {
  Snapshot* const reader = view_.reader();
  const std::optional<Head> found = reader != nullptr ? Head::read(*reader, path_) : std::nullopt;
  has_head_ = found.has_value();
  head_ = found.value_or(Head{});
  if (std::exchange(trees_stamp_, head_.schema_stamp) == head_.schema_stamp && trees_stamp_ != 0) return;
  forget_trees();
  trees_.clear();
}

void Store::forget_trees() noexcept {
  for (TreeCursor* const cursor : cursors_) cursor->note_new_view();
  if (has_changed_trees_) trees_.clear();
}

void Store::store_cursors_patches() {
  for (TreeCursor* const cursor : cursors_) cursor->store_patches();
  has_patches_ = false;
}

void Store::begin(RowsAccess access, bool is_replay) {
  end();
  try {
    const bool has_kept_locks = view_.has_kept_locks();
    view_.begin(access);
    read_head();
    const bool is_many = head_.meta[ROWS_META_MANY_WRITERS] != 0;
    if (is_many) view_.let_reader_move();
    rowids_.begin(is_many, head_.schema_stamp, is_replay, has_kept_locks);
    mark();
  } catch (...) {
    end();
    throw;
  }
}

void Store::take_turn() {
  forget_trees();
  view_.take_turn();
}

// Otherwise its notes of what it has read would fill the memory.
void Store::count_write() {
  if (++writes_ % optimistic_writes_min != 0 || view_.access() != ROWS_OPTIMISTIC ||
      writes_ != optimistic_writes())
    return;
  try_take_turn();
}

// A write makes about one note, so a writer is allowed as many notes as writes. A reader is allowed half.
void Store::bound_read_notes() {
  const uint64_t weight = view_.read_notes() * (view_.may_have_written() ? 1 : 2);
  if (weight < optimistic_writes_min) return;
  if (!read_notes_max_) read_notes_max_ = optimistic_writes();
  if (weight < *read_notes_max_) return;
  read_notes_max_ = UINT64_MAX;
  if (view_.access() == ROWS_EXCLUSIVE || view_.may_have_written()) return try_take_turn();
  forget_trees();
  view_.become_snapshot();
}

void Store::try_take_turn() {
  try {
    rowids_.across_move([&] { take_turn(); });
  } catch (const Error& error) {
    if (error.code() == Errc::conflict || error.code() == Errc::busy || error.code() == Errc::interrupted)
      return;
    throw;
  }
  view_.await_durable();
}

void Store::mark() {
  view_.mark();
  rowids_.mark();
}

bool Store::retract() {
  forget_trees();
  const bool has_advanced = view_.retract();
  read_head();
  rowids_.retract();
  return has_advanced;
}

void Store::open_sequences(uint32_t tree, bool is_autoincrement) {
  if (is_autoincrement) return rowids_.open_sequences(tree_to_write(tree, 0).table);
  if (view_.access() == ROWS_SNAPSHOT || rowids_.are_sequences_revealed()) return;
  forget_trees();
  rowids_.reveal_sequences();
}

void Store::roll_back_to(int savepoint) {
  forget_trees();
  if (!view_.roll_back_to(savepoint)) return;
  read_head();
  rowids_.after_rollback();
}

void Store::commit(bool keeps_view) {
  forget_trees();
  rowids_.before_commit();
  view_.commit(keeps_view);
}

void Store::keep_only_view() {
  roll_back_to(-1);
  view_.keep_only_view();
}

void Store::end() noexcept {
  forget_trees();
  has_changed_trees_ = false;
  writes_ = 0;
  read_notes_max_.reset();
  view_.end();
}

// The first write of all marks the file.
Transaction& Store::writer() {
  Transaction& transaction = view_.writer();
  if (has_head_) return transaction;
  has_changed_trees_ = true;
  transaction.create_table(name_of(schema_tree));
  head_.meta[ROWS_META_LAST_TREE] = schema_tree;
  head_.write(transaction);
  has_head_ = true;
  return transaction;
}

void Store::set_meta(size_t index, uint32_t value) {
  Transaction& transaction = writer();
  Head changed = head_;
  changed.meta.at(index) = value;
  // Ids that were drawn under one setting must not outlast a spell of the other.
  if (index == schema_counter_index || index == ROWS_META_MANY_WRITERS) changed.schema_stamp = random_stamp();
  changed.write(transaction);
  head_ = changed;
}

const Store::Tree* Store::find_tree(uint32_t number, bool is_index) {
  Snapshot* const reader = view_.reader();
  if (!has_head_) return nullptr;
  auto known = trees_.find(number);
  if (known == trees_.end()) {
    const std::optional<Table> table = reader->find_table(name_of(number));
    if (!table)
      throw Error(Errc::corrupt, path_ + ": the schema names " + name_of(number) + ", which is missing");
    known = trees_.emplace(number, Tree{*table}).first;
  }
  Tree& tree = known->second;
  view_.leave_unnoted(tree.table);
  if (is_index && tree.key_fields == 0)
    tree.key_fields = big_endian(reader->peek(tree.table, key_fields_key).value_or(""));
  return &tree;
}

void Store::store_key_fields(Tree& tree, size_t key_fields) {
  std::string count;
  append_big_endian(count, key_fields, sizeof(uint16_t));
  has_changed_trees_ = true;
  writer().put(tree.table, key_fields_key, count);
  tree.key_fields = key_fields;
}

// An index that is empty takes SQLite's count, as REINDEX needs. A new stamp makes other connections read that again.
const Store::Tree& Store::tree_to_write(uint32_t number, size_t key_fields) {
  Transaction& transaction = writer();
  auto& tree = const_cast<Tree&>(*find_tree(number, key_fields != 0));
  if (key_fields == 0 || tree.key_fields == key_fields) return tree;
  if (tree.key_fields != 0) {
    if (transaction.scan(tree.table, all_entries()).first()) return tree;
    set_meta(schema_counter_index, head_.meta[schema_counter_index]);
  }
  store_key_fields(tree, key_fields);
  return tree;
}

// Numbers are not used again, so a cursor can never reach another tree than its own.
uint32_t Store::create_tree() {
  Transaction& transaction = writer();
  const uint32_t number = head_.meta[ROWS_META_LAST_TREE] + 1;
  if (number == INT32_MAX)
    throw Refusal("this file has used all its numbers for tables; copy it with VACUUM INTO");
  has_changed_trees_ = true;
  transaction.create_table(name_of(number));
  set_meta(ROWS_META_LAST_TREE, number);
  return number;
}

void Store::drop_tree(uint32_t number) {
  const Table table = tree_to_write(number, 0).table;
  has_changed_trees_ = true;
  forget_trees();
  writer().drop_table(table);
}

int64_t Store::count_rows(uint32_t number, const std::function<void()>& go_on) {
  const Tree* const tree = find_tree(number, false);
  if (tree == nullptr) return 0;
  Cursor rows = view_.reader()->scan(tree->table, all_entries());
  return static_cast<int64_t>(wharf::count_rows(rows, go_on));
}

void Store::clear_tree(uint32_t number) {
  const Table table = tree_to_write(number, 0).table;
  const std::optional<std::string> key_fields = writer().get(table, key_fields_key);
  for (TreeCursor* const cursor : cursors_) cursor->check_not_pinned_on(number);
  for (TreeCursor* const cursor : cursors_) cursor->note_write(number, std::nullopt, false);
  writer().erase(table, Range{});
  if (key_fields) writer().put(table, key_fields_key, *key_fields);
}

}  // namespace wharf::sqlite_rows
