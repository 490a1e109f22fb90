#include "tree/tables.h"

#include "tree/catalog_rows.h"

namespace wharf::tree {
namespace {

using namespace catalog_rows;

TableRecord decode_table(std::string_view key, Fields& fields) {
  TableRecord table{.id = fields.id_in(key), .root = fields.take_root()};
  table.name = fields.take_bytes(fields.take<uint8_t>());
  fields.require(fields.bytes_left() == 0);
  return table;
}

void put_table(PageEditor& pages, const TableRecord& table) {
  const std::string row = pack(table.root, static_cast<uint8_t>(table.name.size())) + table.name;
  writer_of(pages, &RootRecord::tables_root).put(key_of(table.id), row);
  change_root_record(pages, [](RootRecord& root) { ++root.tables_version; });
}

TableRecord existing_table(PageReader& pages, uint64_t id) {
  std::optional<TableRecord> table = find_table(pages, id);
  if (!table)
    fail(Errc::not_found, pages.path(), "table ", id, " has been dropped; look it up again by name");
  return *std::move(table);
}

}  // namespace

std::optional<uint64_t> find_table_id(PageReader& pages, std::string_view name) {
  return find_row(pages, &RootRecord::names_root, name, decode_id);
}

std::optional<TableRecord> find_table(PageReader& pages, uint64_t id) {
  return find_row(pages, &RootRecord::tables_root, key_of(id), decode_table);
}

std::vector<TableRecord> list_tables(PageReader& pages) {
  std::vector<TableRecord> tables;
  const PageId root = read_root_record(pages).tables_root;
  if (root == 0) return tables;
  Cursor cursor(pages, root);
  for (cursor.seek(key_of(0)); cursor.valid(); cursor.next()) {
    tables.push_back(parse_table_row(pages, cursor.leaf(), cursor.key(), cursor.value()));
  }
  std::ranges::sort(tables, {}, &TableRecord::name);
  return tables;
}

TableRecord parse_table_row(PageReader& pages, const PageRef& leaf, std::string_view key,
                            const Value& value) {
  Fields fields(pages, leaf, value);
  return decode_table(key, fields);
}

void check_table_name(const PageReader& pages, std::string_view name) {
  const uint64_t limit = std::min<uint64_t>(limits::table_name_bytes_max, key_bytes_max(pages.body_bytes()));
  if (name.size() > limit) {
    fail(Errc::limit_exceeded, pages.path(), "a table name of ", name.size(), " bytes is over the limit of ",
         limit, "; use a shorter name");
  }
}

TableRecord create_table(PageEditor& pages, std::string_view name, uint64_t id) {
  check_table_name(pages, name);
  if (const std::optional<uint64_t> existing = find_table_id(pages, name))
    return existing_table(pages, *existing);
  if (read_root_record(pages).table_count >= limits::tables_max) {
    fail(Errc::limit_exceeded, pages.path(), "there are already ", limits::tables_max,
         " tables, which is the limit; drop one, or keep several kinds of row in one table");
  }
  if (find_table(pages, id)) {
    fail(Errc::invalid_argument, pages.path(), "table id ", id, " is taken; create the table again");
  }
  TableRecord table{.id = id, .root = create_tree(pages), .name = std::string(name)};
  writer_of(pages, &RootRecord::names_root).put(name, pack(table.id));
  put_table(pages, table);
  change_root_record(pages, [](RootRecord& root) { ++root.table_count; });
  return table;
}

void update_table(PageEditor& pages, const TableRecord& table) {
  put_table(pages, {table.id, table.root, existing_table(pages, table.id).name});
}

TableRecord drop_table(PageEditor& pages, uint64_t id) {
  TableRecord table = existing_table(pages, id);
  writer_of(pages, &RootRecord::names_root).erase(table.name);
  writer_of(pages, &RootRecord::tables_root).erase(key_of(id));
  change_root_record(pages, [](RootRecord& root) {
    --root.table_count;
    ++root.tables_version;
  });
  return table;
}

}  // namespace wharf::tree
