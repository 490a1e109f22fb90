#include "sqlite_rows/store/store.h"

#include <random>

#include "api/for_bindings.h"
#include "sqlite_rows/store/entries.h"
#include "sqlite_rows/store/record.h"
#include "sqlite_rows/store/refusal.h"
#include "sqlite_rows/store/tree_cursor.h"

namespace wharf::sqlite_rows {
namespace {

constexpr uint32_t schema_tree = 1;
constexpr size_t schema_counter_index = 1;  // in the head's meta
constexpr Bytes key_fields_key;             // before all entries of an index, and cleared with them

std::string name_of(uint32_t tree) {
  return "sqlite.tree." + std::to_string(tree);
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
}

void Store::forget_trees() noexcept {
  for (TreeCursor* const cursor : cursors_) cursor->note_new_view();
  trees_.clear();
}

void Store::begin(RowsAccess access) {
  end();
  try {
    view_.begin(access);
    read_head();
  } catch (...) {
    end();
    throw;
  }
}

void Store::take_turn() {
  forget_trees();
  view_.take_turn();
}

void Store::roll_back_to(int savepoint) {
  forget_trees();
  if (view_.roll_back_to(savepoint)) read_head();
}

void Store::commit(bool keeps_view) {
  forget_trees();
  view_.commit(keeps_view);
}

void Store::keep_only_view() {
  roll_back_to(-1);
  view_.keep_only_view();
}

void Store::end() noexcept {
  forget_trees();
  view_.end();
}

// The first write of all marks the file.
Transaction& Store::writer() {
  Transaction& transaction = view_.writer();
  if (has_head_) return transaction;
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
  if (index == schema_counter_index) changed.schema_stamp = random_stamp();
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
  if (is_index && tree.key_fields == 0)
    tree.key_fields = big_endian(reader->peek(tree.table, key_fields_key).value_or(""));
  return &tree;
}

const Store::Tree& Store::tree_to_write(uint32_t number, size_t key_fields) {
  Transaction& transaction = writer();
  find_tree(number, key_fields != 0);
  Tree& tree = trees_.at(number);
  if (tree.key_fields == 0 && key_fields != 0) {
    std::string count;
    append_big_endian(count, key_fields, sizeof(uint16_t));
    transaction.put(tree.table, key_fields_key, count);
    tree.key_fields = key_fields;
  }
  return tree;
}

// Numbers are not used again, so a cursor can never reach another tree than its own.
uint32_t Store::create_tree() {
  Transaction& transaction = writer();
  const uint32_t number = head_.meta[ROWS_META_LAST_TREE] + 1;
  if (number == INT32_MAX)
    throw Refusal("this file has used all its numbers for tables; copy it with VACUUM INTO");
  transaction.create_table(name_of(number));
  set_meta(ROWS_META_LAST_TREE, number);
  return number;
}

void Store::drop_tree(uint32_t number) {
  const Table table = tree_to_write(number, 0).table;
  forget_trees();
  writer().drop_table(table);
}

int64_t Store::count_rows(uint32_t number) {
  const Tree* const tree = find_tree(number, false);
  if (tree == nullptr) return 0;
  int64_t count = 0;
  Cursor rows = view_.reader()->scan(tree->table, all_entries());
  for (bool is_on_row = rows.first(); is_on_row; is_on_row = rows.next()) ++count;
  return count;
}

void Store::clear_tree(uint32_t number) {
  const Table table = tree_to_write(number, 0).table;
  for (TreeCursor* const cursor : cursors_) cursor->check_not_pinned_on(number);
  for (TreeCursor* const cursor : cursors_) cursor->note_write(number, std::nullopt, false);
  writer().erase(table, Range{});
  trees_.erase(number);
}

}  // namespace wharf::sqlite_rows
