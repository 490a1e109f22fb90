// The calls on one record.
#include <chrono>

#include "records/rows.h"

namespace wharf::records {
namespace {

// Steps of 256 ns since 2026, which stay below 2^53 until 2099. No row counts them, so inserts do not conflict over
// one. The clock only spreads them: an insert still reads its key, and takes the next id if that one is used.
int64_t next_id() {
  using namespace std::chrono;
  static std::atomic<int64_t> last = 0;
  const int64_t now = (system_clock::now() - sys_days(year(2026) / 1 / 1)) / nanoseconds(256);
  int64_t before = last;
  while (!last.compare_exchange_weak(before, std::max(now, before + 1))) continue;
  return std::max(now, before + 1);
}

std::optional<Stored> read_live(Snapshot& snapshot, const Layout& layout, Key& key) {
  if (key.size() != layout.key.size()) {
    fail(layout, "the key is " + column_list(layout, layout.key) + ", but the number of values given is " +
                     std::to_string(key.size()));
  }
  std::string bytes;
  for (size_t part = 0; part < key.size(); ++part)
    append_to_key(bytes, as_type_of(layout, layout.columns[layout.key[part]], std::move(key[part])));
  std::optional<Stored> record = read_record(snapshot, layout, std::move(bytes));
  if (record && is_expired(layout, record->values)) record.reset();
  return record;
}

// Returns which columns were given.
std::vector<bool> assign(const Schema& schema, Values& values, Fields& fields) {
  std::vector<bool> is_given(values.size());
  for (auto& [column, value] : fields) {
    const size_t place = schema.place_of(column);
    if (is_given[place]) fail(schema, quoted_name(column) + " was given twice");
    is_given[place] = true;
    values[place] = as_type_of(schema, schema.columns[place], std::move(value));
  }
  return is_given;
}

void check_nulls(const Schema& schema, const Values& values) {
  for (size_t place = 0; place < values.size(); ++place) {
    if (schema.columns[place].not_null && type_of(values[place]) == Type::null)
      fail(schema, quoted_name(schema.columns[place].name) + " needs a value", Errc::constraint);
  }
}

Record store(Transaction& transaction, const std::shared_ptr<const Layout>& layout, Fields& fields,
             bool replaces) {
  Stored now;
  now.values.reserve(layout->columns.size());
  for (const Column& column : layout->columns) now.values.push_back(column.default_value);
  const std::vector<bool> is_given = assign(*layout, now.values, fields);
  const auto left_out = [&](const std::vector<size_t>& columns) {
    std::vector<size_t> places;
    for (const size_t place : columns) {
      if (replaces && !is_given[place]) places.push_back(place);
    }
    return places;
  };
  const std::vector<size_t> kept = left_out(layout->unknown_columns),
                            doubted = left_out(layout->doubtful_columns);
  const size_t first = layout->key.at(0);
  const bool needs_id = layout->key.size() == 1 && layout->columns[first].type == Type::integer &&
                        type_of(now.values[first]) == Type::null;
  std::optional<Stored> old;
  do {
    if (needs_id) now.values[first] = next_id();
    now.key = key_of(now.values, layout->key);
    // With no index to keep up and no column to keep, a put need not know what it replaces, and so conflicts with nothing.
    if (needs_id || !replaces || !layout->indexes.empty() || !kept.empty() || !doubted.empty())
      old = read_record(transaction, *layout, now.key);
  } while (needs_id && old);
  if (old && !is_expired(*layout, old->values)) {
    for (const size_t place : kept) now.values[place] = old->values[place];
    for (const size_t place : doubted) {
      if (now.values[place] == old->values[place]) continue;
      fail(*layout, "this put would reset " + quoted_name(layout->columns[place].name) +
                        ", which a newer program may have added; give that column, use update, or open the "
                        "table with its whole definition");
    }
  }
  check_nulls(*layout, now.values);
  replace_record(transaction, *layout, old && replaces ? &*old : nullptr, &now, !old);
  return layout->record_of(std::move(now.values));
}

}  // namespace

std::shared_ptr<const Schema> Records::schema(Snapshot& snapshot) const {
  return state_->layout(snapshot)->shown;
}

std::optional<Record> Records::get(Snapshot& snapshot, Key key) const {
  const std::shared_ptr<const Layout>& layout = state_->layout(snapshot);
  std::optional<Stored> record = read_live(snapshot, *layout, key);
  if (!record) return std::nullopt;
  return layout->record_of(std::move(record->values));
}

Record Records::insert(Transaction& transaction, Fields fields) const {
  return store(transaction, state_->layout_for_writing(transaction), fields, false);
}

Record Records::put(Transaction& transaction, Fields fields) const {
  return store(transaction, state_->layout_for_writing(transaction), fields, true);
}

std::optional<Record> Records::update(Transaction& transaction, Key key, Fields changes) const {
  const std::shared_ptr<const Layout>& layout = state_->layout_for_writing(transaction);
  const std::optional<Stored> old = read_live(transaction, *layout, key);
  if (!old) return std::nullopt;
  Stored now{.values = old->values};
  assign(*layout, now.values, changes);
  check_nulls(*layout, now.values);
  now.key = key_of(now.values, layout->key);
  replace_record(transaction, *layout, &*old, &now);
  return layout->record_of(std::move(now.values));
}

bool Records::erase(Transaction& transaction, Key key) const {
  const Layout& layout = *state_->layout(transaction);
  const std::optional<Stored> old = read_live(transaction, layout, key);
  if (old) replace_record(transaction, layout, &*old, nullptr);
  return old.has_value();
}

}  // namespace wharf::records
