#include "records/catalogue.h"

#include <algorithm>
#include <random>
#include <utility>

#include "records/rows.h"

namespace wharf::records {
namespace {

constexpr int64_t first_version = 1;
constexpr int64_t version_with_former_names = 2;

std::string encode(const StoredSchema& schema) {
  std::string row;
  const auto number = [&](uint64_t value) { append_to_row(row, static_cast<int64_t>(value)); };
  const auto places = [&](const std::vector<size_t>& list) {
    number(list.size());
    for (const size_t place : list) number(place);
  };
  number(schema.former_names.empty() ? first_version : version_with_former_names);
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
  if (!schema.former_names.empty()) number(schema.former_names.size());
  for (const auto& [name, place] : schema.former_names) {
    append_to_row(row, name);
    number(place);
  }
  for (const Index& index : schema.indexes) {
    places(index.columns);
    number(index.unique ? 1 : 0);
    number(index.ready ? 1 : 0);
  }
  return row;
}

Layout locate(Snapshot& snapshot, const StoredSchema& schema) {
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
StoredSchema with_stored_readiness(Snapshot& snapshot, Table catalogue, StoredSchema schema) {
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

Schema without_dropped_columns(Schema schema) {
  const auto renumber = [&](size_t& place) {
    place -= std::count_if(schema.columns.data(), &schema.columns[place], is_dropped);
  };
  std::ranges::for_each(schema.key, renumber);
  for (Index& index : schema.indexes) std::ranges::for_each(index.columns, renumber);
  if (schema.expiry) renumber(*schema.expiry);
  std::erase_if(schema.columns, is_dropped);
  return schema;
}

Schema only_key_of(const Schema& schema) {
  Schema key{.name = schema.name};
  for (const size_t place : schema.key) {
    key.key.push_back(key.columns.size());
    key.columns.push_back(schema.columns[place]);
  }
  return key;
}

}  // namespace

Record Layout::record_of(std::vector<Value> values) const {
  for (size_t place = values.size(); values.size() > shown->columns.size();) {
    if (is_dropped(columns[--place])) values.erase(values.begin() + static_cast<ptrdiff_t>(place));
  }
  return {shown, std::move(values)};
}

StoredSchema decode_schema(std::string_view name, Bytes row) {
  StoredSchema schema{{.name = std::string(name)}};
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
  const auto version = take<int64_t>(row);
  if (version != first_version && version != version_with_former_names)
    fail(schema, "a later release of Wharf defined them; upgrade this one", Errc::incompatible);
  take<int64_t>(row);
  schema.columns.resize(below(columns_max + 1));
  for (Column& column : schema.columns)
    column = {take<std::string>(row), static_cast<Type>(below(std::variant_size_v<Value>)), below(2) == 1,
              take_value(row)};
  schema.key = places();
  for (const size_t place : places()) schema.expiry = place;
  for (size_t count = version == first_version ? 0 : below(row.size()); count > 0; --count) {
    const auto former_name = take<std::string>(row);
    schema.former_names[former_name] = below(schema.columns.size());
  }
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

void store_schema(Transaction& transaction, const StoredSchema& schema) {
  if (const std::optional<Table> guard = transaction.find_table(load_guard_name(schema)))
    transaction.drop_table(*guard);
  const Table catalogue = transaction.create_table(catalogue_name);
  transaction.put(catalogue, schema.name, encode(with_stored_readiness(transaction, catalogue, schema)));
  transaction.create_table(rows_table_name(schema.name));
  for (const Index& index : schema.indexes) transaction.create_table(index_table_name(schema, index));
}

Records::State::State(Snapshot& snapshot, std::string_view name, Knowledge knowledge, std::string pending)
    : State(snapshot, name,
            ProgramsView{std::move(knowledge.columns), knowledge.is_whole, std::move(pending)}) {}

Records::State::State(Snapshot& snapshot, std::string_view name, ProgramsView view)
    : catalogue_(catalogue_for(snapshot, name)),
      name_(name),
      rows_table_name_(rows_table_name(name_)),
      knowledge_{std::move(view.defined_columns), view.is_whole},
      pending_(std::move(view.pending_definition)),
      names_at_start_(std::move(view.columns_at_start)) {
  layout(snapshot);
}

ProgramsView Records::State::view() const {
  return {knowledge_.columns, knowledge_.is_whole, pending_, names_at_start_};
}

ProgramsView view_of(const Records& records) {
  return records.state().view();
}

Records open_copy(Snapshot& snapshot, std::string_view name, ProgramsView view) {
  return Records(std::make_shared<Records::State>(snapshot, name, std::move(view)));
}

Records::State::~State() {
  for (const Seen* seen = latest_; seen != nullptr;) delete std::exchange(seen, seen->earlier);
}

bool Records::State::is_defined(Snapshot& snapshot) const {
  return snapshot.peek(catalogue_, name_).has_value();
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
  adapt_to_program(layout);
  layout.lifetime = std::make_shared<Lifetime>();
  added->layout = std::make_shared<Layout>(std::move(layout));
  while (!latest_.compare_exchange_weak(added->earlier, added.get())) continue;
  return added.release()->layout;
}

const std::shared_ptr<const Layout>& Records::State::layout_for_writing(Transaction& transaction) {
  const std::shared_ptr<const Layout>& found = layout(transaction);
  if (!found->to_store) return found;
  store_schema(transaction, *found->to_store);
  return layout(transaction);
}

void Records::State::adapt_to_program(Layout& layout) {
  if (!pending_.empty()) {
    const StoredSchema wanted = apply_definition(layout, pending_).schema;
    if (wanted.columns != layout.columns) {
      layout.columns = wanted.columns;
      layout.former_names = wanted.former_names;
      layout.to_store = static_cast<const StoredSchema&>(layout);
    }
  }
  if (names_at_start_.empty()) {  // only in the constructor
    for (const Column& column : layout.columns) names_at_start_.push_back(column.name);
  }
  enum class Known { not_at_all, at_start, by_definition };
  std::vector<Known> known(layout.columns.size());
  const StoredSchema stored = layout;
  const auto show_as = [&](const std::string& name, Known how) {
    if (const std::optional<size_t> place = stored.find_place(name);
        place && !is_dropped(stored.columns[*place])) {
      layout.columns[*place].name = name;
      known[*place] = how;
    }
  };
  for (const std::string& name : names_at_start_) show_as(name, Known::at_start);
  for (const std::string& name : knowledge_.columns) show_as(name, Known::by_definition);
  for (size_t place = 0; place < known.size(); ++place) {
    if (known[place] == Known::by_definition || is_dropped(layout.columns[place])) continue;
    const bool may_know = known[place] == Known::at_start && !knowledge_.is_whole;
    (may_know ? layout.doubtful_columns : layout.unknown_columns).push_back(place);
  }
  layout.shown = std::make_shared<Schema>(without_dropped_columns(layout));
  layout.shown_key = std::make_shared<Schema>(only_key_of(layout));
}

}  // namespace wharf::records
