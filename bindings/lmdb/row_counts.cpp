#include "lmdb/row_counts.h"

#include "lmdb/notes.h"

namespace wharf::lmdb {
namespace {

struct Series {
  uint64_t first_id;
  uint64_t last_id;
};

struct StoredCount {
  uint64_t series;  // its first id
  uint64_t table;   // so that a count which was copied with the notes is not taken for another table's
  uint64_t rows;
};

constexpr Note<Series> series_note{"series"};

std::optional<uint64_t> current_series(Snapshot& snapshot) {
  const std::optional<Series> series = series_note.read(snapshot);
  if (!series || series->last_id != commit_count_note.read(snapshot)) return std::nullopt;
  return series->first_id;
}

std::optional<uint64_t> stored_count(Snapshot& snapshot, Bytes name, Table table) {
  const std::optional<StoredCount> count = Note<StoredCount>{rows_key(name)}.read(snapshot);
  if (!count || count->table != table.id || count->series != current_series(snapshot)) return std::nullopt;
  return count->rows;
}

uint64_t walk_keys(Snapshot& snapshot, Table table) {
  uint64_t rows = 0;
  Cursor cursor = snapshot.scan(table);
  for (bool on_row = cursor.first(); on_row; on_row = cursor.next()) ++rows;
  return rows;
}

}  // namespace

uint64_t count_entries(Snapshot& snapshot, Bytes name, Table table) {
  const std::optional<uint64_t> stored = stored_count(snapshot, name, table);
  return stored ? *stored : walk_keys(snapshot, table);
}

RowCounts::Count& RowCounts::entry(Bytes name, Table table) {
  if (const auto found = tables_.find(name); found != tables_.end()) return found->second;
  return tables_.emplace(name, Count{table, stored_count(*transaction_, name, table)}).first->second;
}

uint64_t RowCounts::of(Bytes name, Table table) {
  std::optional<uint64_t>& rows = entry(name, table).rows;
  return rows ? *rows : rows.emplace(walk_keys(*transaction_, table));
}

void RowCounts::add(Bytes name, Table table, int rows, bool seems_empty) {
  std::optional<uint64_t>& count = entry(name, table).rows;
  if (!count && seems_empty && !transaction_->scan(table).first()) count = 0;
  if (count) *count += rows;
}

void RowCounts::set(Bytes name, Table table, uint64_t rows) {
  tables_.insert_or_assign(std::string(name), Count{table, rows});
}

void RowCounts::remove(Bytes name) {
  tables_.erase(std::string(name));
  transaction_->erase(transaction_->create_table(notes_table_name), rows_key(name));
}

void RowCounts::save(uint64_t id) const {
  const uint64_t series = current_series(*transaction_).value_or(id);
  series_note.write(*transaction_, {series, id});
  for (const auto& [name, count] : tables_) {
    if (count.rows)
      Note<StoredCount>{rows_key(name)}.write(*transaction_, {series, count.table.id, *count.rows});
  }
}

}  // namespace wharf::lmdb
