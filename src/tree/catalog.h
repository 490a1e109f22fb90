// The catalogue: the tables, and the hidden trees that are being built or freed.
//
// Each call that changes it edits a few small trees: about 5 pages as a rule, more when nodes split.
// Every change to a table's record also changes root_page, and little else ever does. So records may be
// cached for as long as that page is unchanged, or tables_version() is the same.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tree/space.h"
#include "tree/value.h"

namespace wharf::tree {

struct TableRecord {
  uint64_t id = 0;  // from 1, never used again
  PageId root = 0;
  std::string name;
  std::string blob;  // the caller's own; keep it small

  bool operator==(const TableRecord&) const = default;
};

uint64_t tables_version(PageReader& pages);
std::optional<uint64_t> find_table_id(PageReader& pages, std::string_view name);
std::optional<TableRecord> find_table(PageReader& pages, uint64_t id);
std::vector<TableRecord> list_tables(PageReader& pages);  // by name

// What a row of the tree at RootRecord::tables_root says.
TableRecord parse_table_row(PageReader& pages, const PageRef& leaf, std::string_view key, const Value& value);

// Errc::limit_exceeded if the name is too long.
void check_table_name(const PageReader& pages, std::string_view name);

// Makes a table with an empty tree, or returns the one of that name. The new table takes `id` if that is
// not 0; the caller then answers for its never having been used.
TableRecord create_table(PageEditor& pages, std::string_view name, uint64_t id = 0);
// Replaces the root and the blob of an existing table. The caller now owns the old root's tree.
void update_table(PageEditor& pages, const TableRecord& table);
// Removes the table and returns its record, or fails with Errc::not_found. The caller now owns its tree,
// and passes it to discard_tree.
TableRecord drop_table(PageEditor& pages, uint64_t id);

// A tree that is in no table, or the pages of a bulk load that has no root yet.
struct HiddenTree {
  static constexpr uint64_t garbage = 0;

  uint64_t id = 0;  // from 1, never used again
  PageId root = 0;  // 0 if there is none
  uint64_t owner = garbage;
  std::vector<Run> reserved;  // owned as a whole, and not reachable from `root`
  bool loans_spent = false;   // the pages that its loans list have gone to a table

  bool operator==(const HiddenTree&) const = default;
};

// A loan is a few runs that a bulk load took from the free list. An entry may have any number of them.
enum class Loans { left_out, among_reserved };

std::optional<HiddenTree> find_hidden(PageReader& pages, uint64_t id);  // with its loans left out
std::vector<HiddenTree> list_hidden(PageReader& pages, Loans loans = Loans::among_reserved);  // by id

HiddenTree add_hidden(PageEditor& pages, PageId root, uint64_t owner);
void update_hidden(PageEditor& pages, const HiddenTree& hidden);
// Removes the entry alone. The caller now owns its pages.
void remove_hidden(PageEditor& pages, uint64_t id);
// Reserves pages at the end of the file and adds them to the entry. Errc::not_found if it is gone.
Run reserve_for_hidden(PageEditor& pages, uint64_t id, uint32_t count);
// Lends the entry up to `count` free pages, or none if there are none. They have a past, so they must be
// written through the log. `number` is how many loans it has had.
std::vector<Run> lend_to_hidden(PageEditor& pages, uint64_t id, uint32_t number, uint32_t count);
// The caller now owns the entry's pages. Returns whether its loans' rows are left behind as garbage.
bool spend_hidden(PageEditor& pages, uint64_t id);

// Frees a tree that is one leaf without large values, and registers any other as garbage.
// Returns the new entry's id, if there is one.
std::optional<uint64_t> discard_tree(PageEditor& pages, PageId root);
// Frees a chunk of the entry's pages, whoever owns it, and makes it garbage. Returns true once the entry
// is gone. Call it on an editor with few other changes.
bool free_hidden_chunk(PageEditor& pages, uint64_t id);

}  // namespace wharf::tree
