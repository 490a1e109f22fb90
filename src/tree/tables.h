// The catalogue's tables.
//
// Every change to a table's record also changes root_page, and little else ever does. So records may be
// cached for as long as that page is unchanged.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tree/value.h"

namespace wharf::tree {

struct TableRecord {
  uint64_t id = 0;  // never 0, and never used again
  PageId root = 0;
  std::string name;

  bool operator==(const TableRecord&) const = default;
};

std::optional<uint64_t> find_table_id(PageReader& pages, std::string_view name);
std::optional<TableRecord> find_table(PageReader& pages, uint64_t id);
std::vector<TableRecord> list_tables(PageReader& pages);  // by name

// What a row of the tree at RootRecord::tables_root says.
TableRecord parse_table_row(PageReader& pages, const PageRef& leaf, std::string_view key, const Value& value);

// Errc::limit_exceeded if the name is too long.
void check_table_name(const PageReader& pages, std::string_view name);

// Makes a table with an empty tree, or returns the one of that name. The caller answers for `id` never
// having been used.
TableRecord create_table(PageEditor& pages, std::string_view name, uint64_t id);
// Replaces the root of an existing table. The caller now owns the old root's tree.
void update_table(PageEditor& pages, const TableRecord& table);
// Removes the table and returns its record, or fails with Errc::not_found. The caller now owns its tree,
// and passes it to discard_tree.
TableRecord drop_table(PageEditor& pages, uint64_t id);

}  // namespace wharf::tree
