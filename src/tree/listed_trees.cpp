#include "tree/listed_trees.h"

#include <set>

#include "tree/node.h"
#include "tree/tables.h"

namespace wharf::tree {
namespace {

void add_descendants(PageReader& pages, const Node& node, std::set<PageId>& into) {
  for (uint32_t index = 0; !node.is_leaf() && index <= node.count(); ++index) {
    if (into.insert(node.child(index)).second && node.level() > 1)
      add_descendants(pages, read_child(pages, node, index).node, into);
  }
}

}  // namespace

std::vector<PageId> catalogue_pages(PageReader& pages) {
  std::set<PageId> found{root_page};
  RootRecord root{};
  caught([&] { root = read_root_record(pages); }, Errc::corrupt, Errc::io);
  if (root.has_space_page != 0) found.insert(space_page);
  for (const auto field : catalogue_roots) {
    if (root.*field == 0 || field == &RootRecord::epochs_root) continue;
    found.insert(root.*field);
    caught([&] { add_descendants(pages, read_node(pages, root.*field).node, found); }, Errc::corrupt,
           Errc::io);
  }
  return {found.begin(), found.end()};
}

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
