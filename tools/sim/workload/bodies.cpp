#include "workload/bodies.h"

namespace wharf::sim {

Key Bodies::end_after(Key begin) {
  return begin + static_cast<Key>(random_.scaled(1, plan_.keys - begin));
}

std::string Bodies::value_for(Key key) {
  if (KeySpace::is_counter(key)) return random_value(random_, sizeof(uint64_t));
  const uint64_t page_bytes = plan_.options.geometry.page_bytes;
  const bool huge = random_.one_in(plan_.huge_value_one_in);
  return random_value(
      random_, huge ? random_.scaled(page_bytes, 48 * page_bytes) : random_.below(plan_.value_bytes_max));
}

void Bodies::maybe_think() {
  if (random_.one_in(6))
    world_.scheduler.sleep(static_cast<Nanos>(random_.scaled(microsecond, 4 * plan_.sync_time)));
}

NamedTable Bodies::open_table(Writer& writer) {
  const int name = any_table_name();
  const std::optional<NamedTable> table = writer.find_table(name);
  return table ? *table : writer.create_table(name);
}

void Bodies::read_once(Reader& reader, NamedTable table, const std::function<void()>& between_moves) {
  const Key key = any_key();
  if (!random_.one_in(3)) return reader.get(table, key);
  const Key end = end_after(key);
  reader.wander(table, key, end, random_.scaled(1, 15), between_moves);
}

void Bodies::write_once(Writer& writer, NamedTable table) {
  const Key key = any_key();
  if (random_.one_in(8)) return writer.erase(table, key, random_.one_in(4) ? end_after(key) : key + 1);
  if (KeySpace::is_counter(key) && !random_.one_in(4)) {
    return writer.add(table, key, static_cast<int64_t>(random_.between(1, 1'000'000)));
  }
  writer.put(table, key, value_for(key));
}

void Bodies::read(Reader& reader) {
  const std::optional<NamedTable> table = reader.find_table(any_table_name());
  for (uint64_t reads = random_.between(1, 6); table && reads > 0; --reads) read_once(reader, *table);
}

void Bodies::read_and_write(Writer& writer, bool may_roll_back) {
  // Both are opened before any savepoint, which could otherwise take a new table away again.
  const NamedTable first = open_table(writer);
  const NamedTable other = random_.one_in(3) ? open_table(writer) : first;
  const bool with_savepoints = may_roll_back && random_.one_in(8);
  for (uint64_t left = random_.between(1, plan_.operations_max); left > 0; --left) {
    const NamedTable table = random_.pick({first, other});
    if (with_savepoints && random_.one_in(2)) writer.savepoint();
    if (random_.one_in(2)) {
      read_once(writer, table, [&] {
        if (random_.one_in(16)) write_once(writer, table);
      });
    }
    if (!random_.one_in(6)) write_once(writer, table);
    if (with_savepoints && random_.one_in(3)) writer.roll_back_to_a_savepoint();
  }
  maybe_think();
}

void Bodies::write_only(Writer& writer, NamedTable table) {
  for (uint64_t left = random_.between(1, plan_.operations_max); left > 0; --left) write_once(writer, table);
}

void Bodies::write_much(Writer& writer) {
  const NamedTable first = open_table(writer);
  const NamedTable other = random_.one_in(3) ? open_table(writer) : first;
  const uint64_t writes = random_.scaled(8, 100);
  const uint64_t value_bytes_max = 80 * plan_.options.geometry.page_bytes / writes;
  for (uint64_t left = writes; left > 0; --left) {
    const NamedTable table = random_.pick({first, other});
    const Key key = any_key();
    if (random_.one_in(writes)) read_once(writer, table);
    if (KeySpace::is_counter(key) || random_.one_in(8)) {
      write_once(writer, table);
    } else {
      writer.put(table, key, random_value(random_, random_.below(value_bytes_max)));
    }
  }
  maybe_think();
}

void Bodies::change_tables(Writer& writer) {
  const bool with_savepoint = random_.one_in(4);
  if (with_savepoint) writer.savepoint();
  const int name = any_table_name();
  const std::optional<NamedTable> table = writer.find_table(name);
  if (table) writer.drop_table(*table);
  if (with_savepoint && random_.one_in(2)) writer.roll_back_to_a_savepoint();
  if (!table || random_.one_in(2)) write_only(writer, writer.create_table(name));
}

void Bodies::count_one(Writer& writer) {
  Key key = any_key();
  while (!KeySpace::is_counter(key)) key = any_key();
  writer.add(open_table(writer), key, 1);
}

void Bodies::tally(Writer& writer) {
  const NamedTable table = open_table(writer);
  for (Key key = 0; key < plan_.keys; ++key) {
    KeySpace::is_counter(key) ? writer.add(table, key, 1) : writer.get(table, key);
  }
}

}  // namespace wharf::sim
