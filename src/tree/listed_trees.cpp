#include "tree/listed_trees.h"

#include "tree/tables.h"

namespace wharf::tree {

PageId ListedTree::root(PageReader& pages) const {
  if (field != nullptr) return read_root_record(pages).*field;
  if (volume_field != nullptr) {
    const std::optional<Volume> volume = find_volume_after(pages, volume_after);
    return volume ? (*volume).*volume_field : 0;
  }
  const std::optional<TableRecord> table = find_table(pages, table_id);
  return table ? table->root : 0;
}

void ListedTree::set_root(PageEditor& pages, PageId root) const {
  if (volume_field != nullptr) {
    Volume volume = find_volume_after(pages, volume_after).value();
    volume.*volume_field = root;
    return put_volume(pages, volume);
  }
  if (field == nullptr) {
    TableRecord table = find_table(pages, table_id).value();
    table.root = root;
    return update_table(pages, table);
  }
  change_root_record(pages, [&](RootRecord& record) { record.*field = root; });
}

std::vector<ListedTree> list_trees(PageReader& pages) {
  std::vector<ListedTree> trees;
  trees.reserve(std::size(catalogue_roots));
  for (const auto field : catalogue_roots) trees.push_back({0, field});
  for (const TableRecord& table : list_tables(pages)) trees.push_back({table.id});
  for (const Volume& volume : list_volumes(pages)) {
    for (PageId Volume::*const tree : {&Volume::commits, &Volume::pieces})
      trees.push_back({.volume_field = tree, .volume_after = volume.after.number});
  }
  return trees;
}

}  // namespace wharf::tree
