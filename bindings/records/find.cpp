// Turns a query into one range of the rows or of an index, and walks it.
#include <algorithm>
#include <map>
#include <utility>

#include "records/rows.h"

namespace wharf::records {
namespace {

struct Wanted {
  std::map<size_t, Value> equal;  // by column
  std::optional<size_t> ordered;

  // How many of the leading columns of `order` the equalities fix, if it serves the query.
  std::optional<size_t> fixed_in(const std::vector<size_t>& order) const {
    const auto free = std::ranges::find_if(order, [&](size_t place) { return !equal.contains(place); });
    const auto is_fixed = [&](const auto& pair) {
      return std::find(order.begin(), free, pair.first) != free;
    };
    if (!std::ranges::all_of(equal, is_fixed) || (ordered && (free == order.end() || *free != ordered)))
      return std::nullopt;
    return free - order.begin();
  }
};

Wanted wanted_by(const Schema& schema, Query& query) {
  Wanted wanted;
  for (auto& [column, value] : query.where) {
    const size_t place = schema.place_of(column);
    if (column == query.order_by ||
        !wanted.equal.emplace(place, as_type_of(schema, schema.columns[place], std::move(value))).second)
      fail(schema, "the query has " + quoted_name(column) + " twice");
  }
  if (!query.order_by.empty()) wanted.ordered = schema.place_of(query.order_by);
  return wanted;
}

Range range_of(const Schema& schema, const Wanted& wanted, const std::string& prefix, const Query& query) {
  Range range = Range::prefix(prefix);
  const auto at = [&](const Value& bound) {
    if (!wanted.ordered || type_of(bound) == Type::null)
      fail(schema, "a bound needs a column to order by, and cannot be null");
    std::string key = prefix;
    append_to_key(key, as_type_of(schema, schema.columns[*wanted.ordered], bound));
    return key;
  };
  if (query.end || query.through) range.begin = key_past(prefix + key_of({Null()}, {0}));
  if (query.begin) range.begin = at(*query.begin);
  if (query.through) range.end = key_past(at(*query.through));
  if (query.end && (!query.through || at(*query.end) < range.end)) range.end = at(*query.end);
  if (range.end && *range.end < range.begin) range.end = range.begin;
  return range;
}

}  // namespace

struct [[gnu::visibility("hidden")]] Found::State {
  Snapshot& snapshot;
  std::shared_ptr<const Layout> layout;
  const Index* index;  // null if it walks the rows
  Cursor cursor;
  bool reverse;
  uint64_t left;
  enum class Next { start, current, step } next = Next::start;

  bool advance() {
    if (next == Next::start) return reverse ? cursor.last() : cursor.first();
    if (next == Next::step) return reverse ? cursor.previous() : cursor.next();
    return cursor.valid();
  }
};

Found::Found(std::unique_ptr<State> state) : state_(std::move(state)) {}
Found::Found(Found&&) noexcept = default;
Found& Found::operator=(Found&&) noexcept = default;
Found::~Found() = default;

std::optional<Record> Found::next() {
  State& state = *state_;
  while (state.left > 0 && state.advance()) {
    state.next = State::Next::current;  // so a record that fails to read is not passed over
    const Row row{state.cursor.key(), state.cursor.value()};
    Values values = state.index == nullptr
                        ? decode_record(*state.layout, row.key, row.value)
                        : follow_entry(state.snapshot, *state.layout, *state.index, row).values;
    state.next = State::Next::step;
    if (is_expired(*state.layout, values)) continue;
    --state.left;
    return state.layout->record_of(std::move(values));
  }
  return std::nullopt;
}

Found Records::find(Snapshot& snapshot, Query query) const {
  const std::shared_ptr<const Layout>& layout = state_->layout(snapshot);
  const Wanted wanted = wanted_by(*layout, query);
  for (size_t way = 0; way <= layout->indexes.size(); ++way) {
    const Index* index = way == 0 ? nullptr : &layout->indexes[way - 1];
    const std::vector<size_t> order = index == nullptr ? layout->key : layout->order_of(*index);
    const std::optional<size_t> fixed = wanted.fixed_in(order);
    if (!fixed || (index != nullptr && !index->ready)) continue;
    std::string prefix;
    for (size_t part = 0; part < *fixed; ++part) append_to_key(prefix, wanted.equal.at(order[part]));
    Cursor cursor = snapshot.scan(index == nullptr ? layout->rows : layout->index_tables[way - 1],
                                  range_of(*layout, wanted, prefix, query));
    return Found(std::make_unique<Found::State>(
        Found::State{snapshot, layout, index, std::move(cursor), query.reverse, query.limit}));
  }
  std::vector<size_t> needed;
  for (const Field& field : query.where) needed.push_back(layout->place_of(field.column));
  if (wanted.ordered) needed.push_back(*wanted.ordered);
  fail(*layout, "no index that is built serves this query; define index" + column_list(*layout, needed));
}

}  // namespace wharf::records
