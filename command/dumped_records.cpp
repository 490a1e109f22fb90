#include "dumped_records.h"

#include <fmt/format.h>

#include "formats/bytes.h"
#include "formats/dump.h"
#include "records/rows.h"

namespace wharf::cli {
namespace {

using records::catalogue_name;
using records::Index;
using records::owner_of;
using records::Schema;

[[noreturn]] void reject_incomplete(const std::string& name, std::string_view missing) {
  reject(fmt::format(
      R"(the dump has a part of the records "{0}", but lacks {1}; write them whole with `wharf dump --table {2}{0}`)",
      escaped(name), missing, catalogue_name));
}

}  // namespace

bool has_records_called(Snapshot& snapshot, std::string_view name) {
  const std::optional<Table> catalogue = snapshot.find_table(catalogue_name);
  return catalogue && snapshot.peek(*catalogue, name);
}

bool belongs_to_records(Snapshot& snapshot, const std::string& table) {
  return table.starts_with(catalogue_name) && table != catalogue_name &&
         has_records_called(snapshot, owner_of(table));
}

std::vector<DumpPart> parts_of(Snapshot& snapshot, const std::string& table) {
  if (!table.starts_with(catalogue_name)) return {{table}};
  const std::string name = table.substr(catalogue_name.size());
  const std::optional<records::Layout> layout = records::read_layout(snapshot, name);
  if (!layout) return {{table}};
  std::vector<DumpPart> parts{{std::string(catalogue_name), {name, name + '\0'}}, {table}};
  for (const Index& index : layout->indexes) parts.push_back({records::index_table_name(*layout, index)});
  return parts;
}

void LoadedRecords::admit(Snapshot& before, const std::string& table) {
  if (!table.starts_with(catalogue_name)) return;
  if (const std::optional<Table> catalogue = before.find_table(catalogue_name);
      catalogue && tables_.empty()) {
    for (const auto [name, definition] : before.scan(*catalogue)) old_definitions_.emplace(name, definition);
  }
  const std::optional<Table> existing = before.find_table(table);
  tables_.emplace(table, Loaded{existing && before.scan(*existing).first()});
}

void LoadedRecords::note_row(const std::string& table, Bytes key, Bytes value) {
  if (!table.starts_with(catalogue_name)) return;
  Loaded& loaded = tables_.at(table);
  ++loaded.rows;
  if (key == records::progress_key) loaded.is_unfinished = true;
  if (table == catalogue_name) new_definitions_.emplace(key, value);
}

bool LoadedRecords::has_definition(const std::string& table, Bytes key) const {
  return table == catalogue_name && old_definitions_.contains(std::string(key));
}

void LoadedRecords::check_definition(const Schema& schema) const {
  const auto rows_of = [&](const std::string& table) {
    const auto loaded = tables_.find(table);
    if (loaded == tables_.end())
      reject_incomplete(schema.name, fmt::format("the table \"{}\"", escaped(table)));
    if (loaded->second.had_rows) {
      reject(fmt::format(
          R"(the records "{}" exist already, and a load cannot merge their indexes; drop them first, or use a new database)",
          escaped(schema.name)));
    }
    return loaded->second.rows;
  };
  const uint64_t count = rows_of(records::rows_table_name(schema.name));
  for (const Index& index : schema.indexes) {
    const std::string table = records::index_table_name(schema, index);
    if (rows_of(table) != count && index.ready && !tables_.at(table).is_unfinished)
      reject_incomplete(schema.name, "some of their rows or index entries");
  }
  const auto old = old_definitions_.find(schema.name);
  if (old != old_definitions_.end() && records::decode_schema(schema.name, old->second) != schema) {
    reject(fmt::format(R"(the records "{}" have another definition in the dump than here; drop them first)",
                       escaped(schema.name)));
  }
}

void LoadedRecords::check() const {
  for (const auto& [name, definition] : new_definitions_)
    check_definition(records::decode_schema(name, definition));
  for (const auto& [table, loaded] : tables_) {
    const std::string owner = owner_of(table);
    if (old_definitions_.contains(owner) && !new_definitions_.contains(owner))
      reject_incomplete(owner, "their definition");
  }
}

std::map<std::string, Table> LoadedRecords::create_guards(Transaction& transaction) const {
  std::map<std::string, Table> guards;
  for (const auto& [table, loaded] : tables_) {
    const std::string owner = owner_of(table);
    if (owner.empty()) continue;
    const std::optional<Table> catalogue = transaction.find_table(catalogue_name);
    const std::optional<std::string> now = catalogue ? transaction.get(*catalogue, owner) : std::nullopt;
    const auto old = old_definitions_.find(owner);
    if (old == old_definitions_.end() ? now.has_value() : now != old->second)
      throw Error(Errc::conflict,
                  fmt::format(R"(the records "{}" were defined or changed during the load)", escaped(owner)));
    const std::string name = records::load_guard_name({.name = owner});
    guards[name] = transaction.create_table(name);
  }
  return guards;
}

}  // namespace wharf::cli
