#include "records/catalogue.h"

#include <algorithm>
#include <random>
#include <utility>

#include "records/rows.h"

namespace wharf::records {
namespace {

constexpr int64_t schema_version = 1;

std::string encode(const Schema& schema) {
  std::string row;
  const auto number = [&](uint64_t value) { append_to_row(row, static_cast<int64_t>(value)); };
  const auto places = [&](const std::vector<size_t>& list) {
    number(list.size());
    for (const size_t place : list) number(place);
  };
  number(schema_version);
  // A table that is dropped and defined again has new ids, so its row must differ from the one that handles have seen.
  number(std::uniform_int_distribution<uint64_t>()(*std::make_unique<std::random_device>()));
  number(schema.columns.size());
  for (const Column& column : schema.columns) {
    append_to_row(row, column.name);
    number(static_cast<uint64_t>(column.type));
    number(column.not_null ? 1 : 0);
    append_to_row(row, column.default_value);
  }
  places(schema.key);
  places(schema.expiry ? std::vector{*schema.expiry} : std::vector<size_t>());
  for (const Index& index : schema.indexes) {
    places(index.columns);
    number(index.unique ? 1 : 0);
    number(index.ready ? 1 : 0);
  }
  return row;
}

Layout locate(Snapshot& snapshot, const Schema& schema) {
  const auto table = [&](const std::string& name) {
    if (const std::optional<Table> found = snapshot.find_table(name)) return *found;
    fail(schema,
         "their table " + quoted_name(name) + " was dropped as a plain table; restore it from a backup",
         Errc::corrupt);
  };
  Layout layout{schema, table(rows_table_name(schema.name))};
  for (Index& index : layout.indexes) {
    const Table entries = table(index_table_name(schema, index));
    if (index.ready && snapshot.peek(entries, progress_key)) {
      index.ready = false;
      layout.salvaged.insert(layout.index_tables.size());
    }
    layout.index_tables.push_back(entries);
  }
  return layout;
}

// An index that a salvage doubts stays ready in its row, or it would pass for a new one, which refuses no write.
Schema with_stored_readiness(Snapshot& snapshot, Table catalogue, Schema schema) {
  const std::optional<Bytes> row = snapshot.peek(catalogue, schema.name);
  if (!row) return schema;
  for (const Index& old : decode_schema(schema.name, *row).indexes)
    std::ranges::replace(schema.indexes, Index{old.columns, old.unique, false}, old);
  return schema;
}

Table catalogue_for(Snapshot& snapshot, std::string_view name) {
  const std::optional<Table> catalogue = snapshot.find_table(catalogue_name);
  if (!catalogue) fail_undefined(name);
  return *catalogue;
}

}  // namespace

Schema decode_schema(std::string_view name, Bytes row) {
  Schema schema{.name = std::string(name)};
  const auto below = [&](size_t limit) {
    const auto number = static_cast<size_t>(take<int64_t>(row));
    if (number >= limit) fail_undecodable();
    return number;
  };
  const auto places = [&] {
    std::vector<size_t> list(below(index_columns_max + 1));
    for (size_t& place : list) place = below(schema.columns.size());
    return list;
  };
  if (take<int64_t>(row) != schema_version)
    fail(schema, "a later release of Wharf defined them; upgrade this one", Errc::incompatible);
  take<int64_t>(row);
  schema.columns.resize(below(columns_max + 1));
  for (Column& column : schema.columns)
    column = {take<std::string>(row), static_cast<Type>(below(std::variant_size_v<Value>)), below(2) == 1,
              take_value(row)};
  schema.key = places();
  for (const size_t place : places()) schema.expiry = place;
  while (!row.empty()) schema.indexes.push_back({places(), below(2) == 1, below(2) == 1});
  return schema;
}

void fail_undefined(std::string_view name) {
  throw Error(Errc::not_found, "there are no records called " + quoted_name(name) + "; define them first");
}

std::string index_table_name(const Schema& schema, const Index& index) {
  std::string name = side_table_name(schema.name, index.unique ? "unique" : "index");
  for (const size_t place : index.columns) name += '-' + std::to_string(place);
  return name;
}

std::string load_guard_name(const Schema& schema) {
  return side_table_name(schema.name, "load");
}

std::optional<Layout> read_layout(Snapshot& snapshot, std::string_view name) {
  const std::optional<Table> catalogue = snapshot.find_table(catalogue_name);
  const std::optional<Bytes> stored = catalogue ? snapshot.peek(*catalogue, name) : std::nullopt;
  if (!stored) return std::nullopt;
  return locate(snapshot, decode_schema(name, *stored));
}

void store_schema(Transaction& transaction, const Schema& schema) {
  if (const std::optional<Table> guard = transaction.find_table(load_guard_name(schema)))
    transaction.drop_table(*guard);
  const Table catalogue = transaction.create_table(catalogue_name);
  transaction.put(catalogue, schema.name, encode(with_stored_readiness(transaction, catalogue, schema)));
  transaction.create_table(rows_table_name(schema.name));
  for (const Index& index : schema.indexes) transaction.create_table(index_table_name(schema, index));
}

Records::State::State(Snapshot& snapshot, std::string_view name, std::vector<std::string> known_columns)
    : catalogue_(catalogue_for(snapshot, name)),
      name_(name),
      rows_table_name_(rows_table_name(name_)),
      known_columns_(std::move(known_columns)) {
  layout(snapshot);
}

Records::State::~State() {
  for (const Seen* seen = latest_; seen != nullptr;) delete std::exchange(seen, seen->earlier);
}

const std::shared_ptr<const Layout>& Records::State::layout(Snapshot& snapshot) {
  // A load after a drop brings the same row back, with other tables.
  const std::optional<Table> rows = snapshot.find_table(rows_table_name_);
  const std::optional<Bytes> stored = snapshot.peek(catalogue_, name_);
  if (!stored) fail_undefined(name_);
  for (const Seen* seen = latest_; seen != nullptr; seen = seen->earlier) {
    if (seen->stored == *stored && seen->layout->rows == rows) return seen->layout;
  }
  auto added = std::make_unique<Seen>(Seen{std::string(*stored), nullptr, latest_});
  Layout layout = locate(snapshot, decode_schema(name_, added->stored));
  if (known_columns_.empty()) {  // only in the constructor
    for (const Column& column : layout.columns) known_columns_.push_back(column.name);
  }
  for (size_t place = 0; place < layout.columns.size(); ++place) {
    if (std::ranges::find(known_columns_, layout.columns[place].name) == known_columns_.end())
      layout.unknown_columns.push_back(place);
  }
  added->layout = std::make_shared<Layout>(std::move(layout));
  while (!latest_.compare_exchange_weak(added->earlier, added.get())) continue;
  return added.release()->layout;
}

}  // namespace wharf::records
