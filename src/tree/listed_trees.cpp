#include "tree/listed_trees.h"

#include <set>

#include "tree/node.h"
#include "tree/published_sets.h"
#include "tree/tables.h"
#include "tree/value_pages.h"

namespace wharf::tree {
namespace {

constexpr uint32_t roomy_body_bytes = 900;  // with so many, a leaf holds a row with the longest name whole

void add_descendants(PageReader& pages, const Node& node, std::set<PageId>& into) {
  const bool reads_leaves = pages.body_bytes() < roomy_body_bytes;
  const auto add_run = [&](Run run) {
    for (PageId id = run.first; id < run.end(); ++id) into.insert(id);
  };
  for (uint32_t index = 0; reads_leaves && node.is_leaf() && index < node.count(); ++index) {
    if (const Value value = node.value(index); value.paged_bytes != 0)
      walk_value(pages, value, add_run, [&](PageId id) { into.insert(id); });
  }
  for (uint32_t index = 0; !node.is_leaf() && index <= node.count(); ++index) {
    if (into.insert(node.child(index)).second && (node.level() > 1 || reads_leaves))
      add_descendants(pages, read_child(pages, node, index).node, into);
  }
}

}  // namespace

std::vector<PageId> catalogue_pages(PageReader& pages) {
  std::set<PageId> found{root_page};
  const auto add_tree = [&](PageId root) {
    if (root == 0) return;
    found.insert(root);
    unrecorded(
        "the list has what can still be found",
        [&] { add_descendants(pages, read_node(pages, root).node, found); }, Errc::corrupt, Errc::io);
  };
  RootRecord root{};
  PublishedSets published;
  const auto read_root_page = [&] {
    root = read_root_record(pages);
    published = PublishedSets::read(pages);
  };
  unrecorded("the list has what can still be found", read_root_page, Errc::corrupt, Errc::io);
  if (root.has_space_page != 0) found.insert(space_page);
  for (const auto field : catalogue_roots) {
    if (field != &RootRecord::epochs_root && field != &RootRecord::nonces_root) add_tree(root.*field);
  }
  for (const LayerSet& set : published.oldest_first()) {
    add_tree(set.directory.root);
    add_tree(set.names_root);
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
