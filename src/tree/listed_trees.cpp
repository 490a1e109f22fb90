#include "tree/listed_trees.h"

#include "tree/tables.h"

namespace wharf::tree {

PageId ListedTree::root(PageReader& pages) const {
  if (field != nullptr) return read_root_record(pages).*field;
  const std::optional<TableRecord> table = find_table(pages, table_id);
  return table ? table->root : 0;
}

void ListedTree::set_root(PageEditor& pages, PageId root) const {
  if (field == nullptr) {
    TableRecord table = find_table(pages, table_id).value();
    table.root = root;
    return update_table(pages, table);
  }
  change_root_record(pages, [&](RootRecord& record) { record.*field = root; });
}

std::vector<ListedTree> list_trees(PageReader& pages) {
  std::vector<ListedTree> trees{{0, &RootRecord::names_root},
                                {0, &RootRecord::tables_root},
                                {0, &RootRecord::hidden_root},
                                {0, &RootRecord::epochs_root}};
  for (const TableRecord& table : list_tables(pages)) trees.push_back({table.id});
  return trees;
}

}  // namespace wharf::tree
