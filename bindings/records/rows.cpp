#include "records/rows.h"

#include <algorithm>
#include <chrono>

namespace wharf::records {
namespace {

// Where values must be unique, the entry's key is those values and its value is the record's key. Any other entry's
// key ends with the record's, and its value is empty.
struct Entry {
  std::string key;
  Bytes value;
  bool operator==(const Entry&) const = default;
};

Entry entry_of(const Index& index, const Stored* record) {
  if (record == nullptr) return {};
  std::string key = key_of(record->values, index.columns);
  const auto is_null = [&](size_t place) { return type_of(record->values[place]) == Type::null; };
  if (index.unique && std::ranges::none_of(index.columns, is_null)) return {std::move(key), record->key};
  return {std::move(key += record->key)};
}

bool is_in_key(const Schema& schema, size_t place) {
  return std::ranges::find(schema.key, place) != schema.key.end();
}

std::string encode_row(const Schema& schema, const Values& values) {
  std::string row;
  for (size_t place = 0; place < values.size(); ++place) {
    if (!is_in_key(schema, place)) append_to_row(row, values[place]);
  }
  return row;
}

void make_way(Transaction& transaction, const Layout& layout, const Stored& holder,
              const std::vector<size_t>& columns) {
  if (!is_expired(layout, holder.values))
    fail(layout, "another record has the same " + column_list(layout, columns), Errc::constraint);
  replace_record(transaction, layout, &holder, nullptr);
}

void add_entry(Transaction& transaction, const Layout& layout, size_t place, const Entry& entry) {
  const Table table = layout.index_tables[place];
  const Index& index = layout.indexes[place];
  if (!entry.value.empty()) {
    if (const std::optional<Bytes> holder = transaction.peek(table, entry.key);
        holder && holder != entry.value)
      make_way(transaction, layout, follow_entry(transaction, layout, index, {entry.key, *holder}),
               index.columns);
  }
  transaction.put(table, entry.key, entry.value);
}

// An index that is not ready may never be, so it refuses no write. Its build starts again, and so meets this record.
void add_entry_of_write(Transaction& transaction, const Layout& layout, size_t place, const Entry& entry) {
  const bool is_ready = layout.indexes[place].ready;
  if (!entry.value.empty() && layout.salvaged.contains(place)) {
    fail(layout,
         "a salvage may have lost part of an index; define \"unique" +
             column_list(layout, layout.indexes[place].columns) + "\" again",
         Errc::corrupt);
  }
  try {
    if (is_ready || entry.key.size() <= limits::key_bytes_max)
      return add_entry(transaction, layout, place, entry);
  } catch (const Error& error) {
    if (is_ready || error.code() != Errc::constraint) throw;
  }
  transaction.put(layout.index_tables[place], progress_key, "");
}

void remove_entry(Transaction& transaction, const Layout& layout, size_t place, const Entry& entry) {
  const Table table = layout.index_tables[place];
  if (entry.key.size() > limits::key_bytes_max) return;  // a build has yet to meet this record and refuse it
  // While a unique index is being built, the entry may be that of a duplicate which the build has passed.
  const bool may_be_anothers = !layout.indexes[place].ready && !entry.value.empty();
  if (!may_be_anothers || transaction.peek(table, entry.key) == entry.value)
    transaction.erase(table, entry.key);
}

void write_record(Transaction& transaction, const Layout& layout, const Stored* old, const Stored* now) {
  for (size_t place = 0; place < layout.indexes.size(); ++place) {
    const Entry before = entry_of(layout.indexes[place], old), after = entry_of(layout.indexes[place], now);
    if (before == after) continue;
    if (old != nullptr) remove_entry(transaction, layout, place, before);
    if (now != nullptr) add_entry_of_write(transaction, layout, place, after);
  }
  if (now != nullptr) transaction.put(layout.rows, now->key, encode_row(layout, now->values));
  if (old != nullptr && (now == nullptr || now->key != old->key)) transaction.erase(layout.rows, old->key);
}

}  // namespace

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

bool is_expired(const Schema& schema, const Values& values) {
  if (!schema.expiry) return false;
  if (const auto* whole = std::get_if<int64_t>(&values[*schema.expiry]))
    return static_cast<double>(*whole) <= unix_seconds();
  const auto* real = std::get_if<double>(&values[*schema.expiry]);
  return real != nullptr && *real <= unix_seconds();
}

std::string key_of(const Values& values, const std::vector<size_t>& columns) {
  std::string key;
  for (const size_t place : columns) append_to_key(key, values[place]);
  return key;
}

Values decode_record(const Schema& schema, Bytes key, Bytes row) {
  Values values(schema.columns.size());
  for (const size_t place : schema.key) values[place] = take_value(key);
  for (size_t place = 0; place < values.size(); ++place) {
    const Column& column = schema.columns[place];
    // A row ends early if columns were added after it was written.
    if (!is_in_key(schema, place))
      values[place] = row.empty() ? Value(column.default_value) : take_value(row);
    if (is_dropped(column)) values[place] = Null();
    if (type_of(values[place]) != column.type && (column.not_null || type_of(values[place]) != Type::null))
      fail_undecodable();
  }
  if (!key.empty() || !row.empty()) fail_undecodable();
  return values;
}

std::optional<Stored> read_record(Snapshot& snapshot, const Layout& layout, std::string key) {
  const std::optional<Bytes> row = snapshot.peek(layout.rows, key);
  if (!row) return std::nullopt;
  Values values = decode_record(layout, key, *row);
  return Stored{std::move(key), std::move(values)};
}

std::optional<Stored> try_follow_entry(Snapshot& snapshot, const Layout& layout, const Index& index,
                                       Row entry) {
  Bytes key = entry.value;
  if (key.empty()) {
    key = entry.key;
    for (size_t count = index.columns.size(); count > 0; --count) take_value(key);
  }
  std::optional<Stored> record = read_record(snapshot, layout, std::string(key));
  if (record && entry_of(index, &*record).key != entry.key) return std::nullopt;
  return record;
}

Stored follow_entry(Snapshot& snapshot, const Layout& layout, const Index& index, Row entry) {
  std::optional<Stored> record = try_follow_entry(snapshot, layout, index, entry);
  if (!record) {
    fail(layout,
         "the index on " + column_list(layout, index.columns) +
             " does not match the records; drop it and define it again",
         Errc::corrupt);
  }
  return std::move(*record);
}

void replace_record(Transaction& transaction, const Layout& layout, const Stored* old, const Stored* now,
                    bool key_is_free) {
  const bool takes_key = now != nullptr && (old == nullptr || old->key != now->key);
  const std::optional<Stored> holder =
      takes_key && !key_is_free ? read_record(transaction, layout, now->key) : std::nullopt;
  const bool is_one_write = layout.indexes.empty() && !holder && (old == nullptr || !takes_key);
  if (is_one_write) return write_record(transaction, layout, old, now);
  const Savepoint before = transaction.savepoint();
  try {
    if (holder) make_way(transaction, layout, *holder, layout.key);
    write_record(transaction, layout, old, now);
  } catch (...) {
    transaction.rollback_to(before);
    throw;
  }
}

void enter_record(Transaction& transaction, const Layout& layout, size_t index, const Stored& record) {
  add_entry(transaction, layout, index, entry_of(layout.indexes[index], &record));
}

}  // namespace wharf::records
