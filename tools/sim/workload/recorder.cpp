#include "workload/recorder.h"

namespace wharf::sim {
namespace {

struct StringSink : ValueSink {
  char* allocate(size_t bytes) override { return value.assign(bytes, '\0').data(); }
  std::string value;
};

}  // namespace

void note(World& world, Record& record, NamedTable table, Operation operation) {
  operation.table = table.name;
  operation.table_id = table.table.id;
  record.operations.push_back(operation);
  if (world.settings.trace) world.trace("T", record.id, ": ", to_string(operation));
}

void Reader::note(NamedTable table, Operation operation) {
  sim::note(world_, record_, table, operation);
}

std::optional<NamedTable> Reader::find_table(int name) {
  const std::optional<Table> table = snapshot_.find_table(table_name(name));
  const NamedTable named{name, table.value_or(Table{})};
  note(named, {.kind = Operation::find_table});
  return table ? std::optional(named) : std::nullopt;
}

void Reader::get(NamedTable table, Key key) {
  const auto note_value = [&](const auto& value) {
    note(table, {.begin = key,
                 .end = key + 1,
                 .found = value ? key : no_key,
                 .value = value ? digest(*value) : absent});
  };
  if (world_.random.one_in(2)) return note_value(snapshot_.get(table.table, keys_.bytes(key)));
  if (world_.random.one_in(2)) return note_value(snapshot_.peek(table.table, keys_.bytes(key)));
  StringSink sink;
  note_value(snapshot_.get_into(table.table, keys_.bytes(key), sink) ? std::optional(sink.value)
                                                                     : std::nullopt);
}

Key Reader::note_row(NamedTable table, Cursor& cursor, Operation::Kind kind, Key begin, Key end, bool fetch) {
  Operation read{.kind = kind, .begin = begin, .end = end};
  if (cursor.valid()) {
    read.found = keys_.rank(cursor.key());
    if (read.found == no_key) world_.violate("transaction ", record_.id, " read a key that nobody wrote");
    read.value = fetch ? digest(cursor.value()) : not_fetched;
  }
  note(table, read);
  return read.found;
}

void Reader::wander(NamedTable table, Key begin, Key end, uint64_t moves,
                    const std::function<void()>& between) {
  Random& random = world_.random;
  Cursor cursor = snapshot_.scan(table.table, keys_.range(begin, end));
  bool forwards = random.one_in(2);
  for (Key at = no_key; moves > 0; --moves) {
    if (random.one_in(8)) forwards = !forwards;
    Key from = forwards ? begin : end;
    if (at != no_key) {
      from = forwards ? at + 1 : at;
      forwards ? cursor.next() : cursor.previous();
    } else if (random.one_in(2)) {
      from = static_cast<Key>(random.between(begin, end - 1));
      forwards ? cursor.seek(keys_.bytes(from)) : cursor.seek_before(keys_.bytes(from));
    } else {
      forwards ? cursor.first() : cursor.last();
    }
    const bool fetch = !random.one_in(8);
    at = forwards ? note_row(table, cursor, Operation::read_first, from, end, fetch)
                  : note_row(table, cursor, Operation::read_last, begin, from, fetch);
    if (between) between();
  }
}

void Reader::read_everything(std::string_view unmodelled_table) {
  std::vector<std::string> names;
  for (int name = 0; name < world_.plan.tables; ++name) {
    const std::optional<NamedTable> table = find_table(name);
    if (!table) continue;
    names.push_back(table_name(name));
    Cursor cursor = snapshot_.scan(table->table);
    cursor.first();
    for (Key at = no_key;; cursor.next()) {
      at = note_row(*table, cursor, Operation::read_first, at + 1, keys_.size(), true);
      if (at == no_key) break;
    }
  }
  std::vector<std::string> listed = snapshot_.table_names();
  std::erase(listed, unmodelled_table);
  if (listed != names) world_.violate("transaction ", record_.id, " listed the wrong tables");
}

NamedTable Writer::create_table(int name) {
  const NamedTable table{name, transaction_.create_table(table_name(name))};
  note(table, {.kind = Operation::create_table});
  return table;
}

void Writer::drop_table(NamedTable table) {
  transaction_.drop_table(table.table);
  note(table, {.kind = Operation::drop_table});
}

void Writer::put(NamedTable table, Key key, Bytes value) {
  transaction_.put(table.table, keys_.bytes(key), value);
  note(table, {.kind = Operation::put, .begin = key, .end = key + 1, .value = digest(value)});
}

void Writer::erase(NamedTable table, Key begin, Key end) {
  if (end == begin + 1 && !world_.random.one_in(4)) {
    transaction_.erase(table.table, keys_.bytes(begin));
  } else {
    transaction_.erase(table.table, keys_.range(begin, end));
  }
  note(table, {.kind = Operation::erase, .begin = begin, .end = end});
}

void Writer::add(NamedTable table, Key key, int64_t amount) {
  transaction_.add(table.table, keys_.bytes(key), amount);
  note(table, {.kind = Operation::add, .begin = key, .end = key + 1, .value = static_cast<Digest>(amount)});
}

void Writer::savepoint() {
  usable_savepoints_.emplace_back(savepoints_++, transaction_.savepoint());
  note({}, {.kind = Operation::savepoint});
}

void Writer::roll_back_to_a_savepoint() {
  if (usable_savepoints_.empty()) return;
  usable_savepoints_.resize(world_.random.between(1, usable_savepoints_.size()));
  const auto [number, savepoint] = usable_savepoints_.back();
  transaction_.rollback_to(savepoint);
  note({}, {.kind = Operation::rollback, .begin = number});
}

}  // namespace wharf::sim
