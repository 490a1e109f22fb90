// Work on a whole table of records: defining it, building its indexes, sweeping and dropping it.
//
// Long work is a series of small transactions, so it holds up no writer for long and may be killed anywhere.
#include <random>
#include <set>
#include <utility>

#include "api/for_bindings.h"
#include "records/encoding.h"
#include "records/rows.h"

namespace wharf::records {
namespace {

constexpr size_t batch_records_max = 256;
constexpr size_t batch_bytes_max = 4 << 20;
constexpr Bytes past_every_record = "\xFF";

// Erases a batch of the entries that match no record. If more may remain, it notes the next after `past_every_record`.
bool try_finish_weeding(Transaction& transaction, const Layout& layout, size_t index,
                        const std::string& from) {
  const Table table = layout.index_tables[index];
  size_t entries = 0;
  for (const Row entry : transaction.scan(table, {from})) {
    if (++entries > batch_records_max) {
      transaction.put(table, progress_key, std::string(past_every_record).append(entry.key));
      return false;
    }
    if (entry.key != progress_key && !try_follow_entry(transaction, layout, layout.indexes[index], entry))
      transaction.erase(table, std::string(entry.key));
  }
  return true;
}

// How far a build has come. It is stored as the key of the last record that it has entered, followed by its end. That is the key of the last
// that it must enter, followed by random bytes, which tell it from any other build of that index. Later records have been entered by their
// writers. Keys delimit themselves, so the end bounds the same records with those bytes as without.
//
// Earlier releases leave out the random bytes. Still earlier ones keep only the next key, and take the whole for that.
struct Progress {
  Progress(const Layout& layout, Bytes stored) {
    const auto after_key = [&](Bytes bytes) {
      for (size_t columns = bytes.empty() ? 0 : layout.key.size(); columns > 0; --columns) take_value(bytes);
      return bytes;
    };
    end = after_key(stored);
    is_named = !after_key(end).empty();
    left.begin = stored.substr(0, stored.size() - end.size());
    if (!end.empty()) left = {left.begin + '\0', end + '\0'};
  }

  Range left;
  std::string end;
  bool is_named;
};

std::string named_end(Transaction& transaction, const Layout& layout, const Progress& progress) {
  if (progress.is_named) return progress.end;
  std::string end = progress.end;
  if (end.empty()) {
    if (Cursor cursor = transaction.scan(layout.rows, progress.left); cursor.last()) end = cursor.key();
  }
  append_to_row(end, std::uniform_int_distribution<int64_t>()(*std::make_unique<std::random_device>()));
  return end;
}

// One more than a batch, unless that is all.
std::vector<std::string> first_keys(Snapshot& snapshot, const Layout& layout, const Range& range) {
  std::vector<std::string> keys;
  for (const Row row : snapshot.scan(layout.rows, range)) {
    keys.emplace_back(row.key);
    if (keys.size() > batch_records_max) break;
  }
  return keys;
}

// A snapshot from after the start of a build, which lists the records that it has to enter. Writers enter those that they add later, and
// may add them faster than a build could pass them.
class Guide {
 public:
  explicit Guide(Database& database) : database_(database) {}

  // Nullopt if it has none that belongs to that build.
  std::optional<std::vector<std::string>> first_keys_left(const Layout& layout, size_t index,
                                                          const Progress& progress) {
    is_wanted_ = true;
    if (!snapshot_ || !progress.is_named) return std::nullopt;
    try {
      const std::optional<Bytes> then = snapshot_->peek(layout.index_tables[index], progress_key);
      if (!then || !then->ends_with(progress.end) || !database_.holds(snapshot_->point()))
        return std::nullopt;
      std::vector<std::string> keys = first_keys(*snapshot_, layout, progress.left);
      is_wanted_ = false;
      return keys;
    } catch (const Error& error) {
      if (error.code() != Errc::snapshot_expired && error.code() != Errc::not_found &&
          error.code() != Errc::outcome_unknown)
        throw;
      return std::nullopt;
    }
  }

  // Between transactions.
  void renew_if_wanted() {
    if (!std::exchange(is_wanted_, false)) return;
    snapshot_.reset();
    snapshot_ = database_.snapshot();
  }

 private:
  Database& database_;
  std::optional<Snapshot> snapshot_;
  bool is_wanted_ = false;
};

// A salvaged index is not emptied, since release 0.7.0 goes on using it.
void build_some(Transaction& transaction, const Layout& layout, size_t index, Guide& guide) {
  const Table table = layout.index_tables[index];
  std::optional<std::string> next = transaction.get(table, progress_key);
  if (!layout.salvaged.contains(index)) {
    if (next == "") transaction.erase(table, Range{});
  } else if (next && (next->empty() || next->starts_with(past_every_record))) {
    if (!try_finish_weeding(transaction, layout, index, next->erase(0, past_every_record.size()))) return;
    next.reset();
  }
  const Progress progress(layout, next.value_or(""));
  std::optional<std::vector<std::string>> keys = guide.first_keys_left(layout, index, progress);
  if (!keys) keys = first_keys(transaction, layout, progress.left);
  size_t bytes = 0;
  for (size_t place = 0; place < keys->size(); ++place) {
    if (place == batch_records_max || bytes > batch_bytes_max)
      return transaction.put(table, progress_key,
                             (*keys)[place - 1] + named_end(transaction, layout, progress));
    const std::string& key = (*keys)[place];
    const std::optional<Bytes> row = transaction.peek(layout.rows, key);
    if (!row) continue;
    bytes += row->size();
    const Stored record{key, decode_record(layout, key, *row)};
    is_expired(layout, record.values) ? replace_record(transaction, layout, &record, nullptr)
                                      : enter_record(transaction, layout, index, record);
  }
  transaction.put(table, progress_key, past_every_record);
}

void remove_indexes(Transaction& transaction, Layout layout, const std::set<size_t>& places) {
  for (auto place = places.rbegin(); place != places.rend(); ++place) {
    transaction.drop_table(layout.index_tables[*place]);
    layout.indexes.erase(layout.indexes.begin() + static_cast<ptrdiff_t>(*place));
  }
  store_schema(transaction, layout);
}

// How far a table is from what a definition asks for.
struct Gap {
  // The definition is applied again only if the schema has changed, which no batch of an index's build does.
  Gap& measure(Snapshot& snapshot) {
    stored = read_layout(snapshot, name);
    StoredSchema existing = stored ? StoredSchema(*stored) : StoredSchema{{.name = std::string(name)}};
    if (existing == applied_to) return *this;
    wanted = apply_definition(existing, definition);
    applied_to = std::move(existing);
    return *this;
  }

  // What is stored while indexes are being built. The expiry comes last, since it hides and erases records.
  StoredSchema interim() const {
    StoredSchema schema = wanted.schema;
    if (stored && !unready().empty()) schema.expiry = stored->expiry;
    return schema;
  }
  bool lacks_interim() const { return !stored || interim() != static_cast<const StoredSchema&>(*stored); }
  std::set<size_t> unready() const {
    std::set<size_t> places(wanted.indexes.begin(), wanted.indexes.end());
    std::erase_if(places, [&](size_t index) { return wanted.schema.indexes[index].ready; });
    return places;
  }
  bool is_closed() const { return !lacks_interim() && unready().empty(); }
  bool is_only_of_columns() const {
    return stored && unready().empty() && wanted.schema.expiry == stored->expiry;
  }

  std::string_view name;
  std::string_view definition;
  std::optional<Layout> stored;
  std::optional<StoredSchema> applied_to;
  Defined wanted;
};

Error refusal_of(const Schema& schema, size_t index, const Error& cause) {
  if (cause.code() == Errc::constraint)
    return {cause.code(), std::string(cause.what()) + ", so that unique index was not added"};
  return {cause.code(), "records " + quoted_name(schema.name) + ": the index on " +
                            column_list(schema, schema.indexes[index].columns) +
                            " was not added, because a record does not fit in it: " + cause.what()};
}

// Takes one step. If that shows an index to be impossible, it removes all the new ones and returns why. They become
// ready together, so nobody has relied on one by then.
std::optional<Error> narrow(Transaction& transaction, const Gap& gap, Guide& guide) {
  StoredSchema schema = gap.wanted.schema;
  // A bulk load that is killed leaves an empty one.
  const std::optional<Table> plain =
      gap.stored ? std::nullopt : transaction.find_table(rows_table_name(schema.name));
  if (plain && transaction.scan(*plain).first())
    fail(schema,
         "a plain table is called " + quoted_name(rows_table_name(schema.name)) + "; choose another name");
  if (gap.lacks_interim()) {
    store_schema(transaction, gap.interim());
    return std::nullopt;
  }
  const Layout& layout = gap.stored.value();
  const std::set<size_t> unready = gap.unready();
  for (const size_t index : unready) {
    if (transaction.peek(layout.index_tables[index], progress_key) == past_every_record) continue;
    try {
      build_some(transaction, layout, index, guide);
      return std::nullopt;
    } catch (const Error& error) {
      if (error.code() != Errc::constraint && error.code() != Errc::limit_exceeded) throw;
      std::set<size_t> refused = unready;
      std::erase_if(refused, [&](size_t other) { return other != index && layout.salvaged.contains(other); });
      remove_indexes(transaction, layout, refused);
      return refusal_of(schema, index, error);
    }
  }
  for (const size_t index : unready) {
    transaction.erase(layout.index_tables[index], progress_key);
    schema.indexes[index].ready = true;
  }
  if (!unready.empty()) store_schema(transaction, schema);
  return std::nullopt;
}

// Returns how many it erased.
size_t sweep_some(Transaction& transaction, const Layout& layout, double until) {
  if (!layout.expiry) return 0;
  const Index index{{*layout.expiry}};
  const bool is_whole = layout.columns[*layout.expiry].type == Type::integer;
  const std::string last = is_whole ? key_of({static_cast<int64_t>(until)}, {0}) : key_of({until}, {0});
  const Range due{key_past(key_of({Null()}, {0})), key_past(last)};
  const std::optional<Table> entries = transaction.find_table(index_table_name(layout, index));
  if (!entries) fail(layout, "their expiry lacks its index; define the expiry again", Errc::not_found);
  size_t count = 0;
  for (const Row entry : transaction.scan(*entries, due)) {
    const Stored record = follow_entry(transaction, layout, index, entry);
    replace_record(transaction, layout, &record, nullptr);
    if (++count == batch_records_max) break;
  }
  return count;
}

Records define_durably(Database& database, std::string_view name, std::string_view definition) {
  for (Gap gap{name, definition};;) {
    if (Snapshot snapshot = database.snapshot(); gap.measure(snapshot).is_closed())
      return Records(std::make_shared<Records::State>(snapshot, name, gap.wanted.knowledge));
    std::optional<Error> refusal;
    Guide guide(database);
    for (bool is_closed = false; !is_closed && !refusal;) {
      guide.renew_if_wanted();
      database.update([&](Transaction& transaction) {
        is_closed = gap.measure(transaction).is_closed();
        refusal = narrow(transaction, gap, guide);
      });
      if (!is_closed && !refusal) check_interrupted(database);
    }
    if (refusal) throw Error(*refusal);
  }
}

}  // namespace

Records Records::define(Database& database, std::string_view name, std::string_view definition) {
  try {
    return define_durably(database, name, definition);
  } catch (const Error& error) {
    if (error.code() != Errc::not_primary) throw;
    Snapshot snapshot = database.snapshot();
    Gap gap{name, definition};
    if (!gap.measure(snapshot).is_only_of_columns())
      fail(gap.wanted.schema,
           std::string("a new table, index or expiry must be defined on the primary first: ") + error.what(),
           error.code());
    return Records(std::make_shared<State>(snapshot, name, gap.wanted.knowledge, std::string(definition)));
  }
}

Records Records::open(Snapshot& snapshot, std::string_view name) {
  return Records(std::make_shared<State>(snapshot, name));
}

std::vector<std::string> Records::names(Snapshot& snapshot) {
  std::vector<std::string> found;
  if (const std::optional<Table> catalogue = snapshot.find_table(catalogue_name)) {
    for (const Row row : snapshot.scan(*catalogue)) found.emplace_back(row.key);
  }
  return found;
}

uint64_t Records::sweep(Database& database) const {
  const double until = unix_seconds();
  uint64_t total = 0;
  for (size_t count = batch_records_max; count == batch_records_max; total += count) {
    database.update([&](Transaction& transaction) {
      count = sweep_some(transaction, *state_->layout(transaction), until);
    });
    if (count == batch_records_max) check_interrupted(database);
  }
  return total;
}

void Records::drop_index(Transaction& transaction, std::string_view index) const {
  // With the stored names of its columns, and not this program's.
  const Layout layout = read_layout(transaction, state_->layout_for_writing(transaction)->name).value();
  const Defined named = apply_definition(layout, index);
  if (named.indexes.size() != 1) fail(layout, "name one index, as in \"index(a, b)\" or \"unique(a)\"");
  const size_t place = named.indexes.front();
  if (place == layout.indexes.size()) fail(layout, "there is no " + quoted_name(index), Errc::not_found);
  if (layout.expiry && !layout.indexes[place].unique &&
      layout.indexes[place].columns == std::vector{*layout.expiry})
    fail(layout, "expiry needs that index");
  remove_indexes(transaction, layout, {place});
}

void Records::drop(Transaction& transaction) const {
  const Layout& layout = *state_->layout(transaction);
  transaction.erase(state_->catalogue(), layout.name);
  transaction.drop_table(layout.rows);
  for (const Table table : layout.index_tables) transaction.drop_table(table);
}

}  // namespace wharf::records
