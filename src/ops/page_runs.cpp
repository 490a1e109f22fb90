#include "ops/page_runs.h"

#include <algorithm>

#include "tree/catalog.h"
#include "tree/cursor.h"
#include "tree/listed_trees.h"

namespace wharf::ops {
namespace {

// No page can be marked twice, so the walk is short whatever the pages say. The marks end at the last node,
// since a damaged count of pages may be huge.
struct NodeMarker {
  PageReader& pages;
  const Meter& meter;
  uint32_t level_min;
  Omissions* omissions;
  uint32_t page_count = tree::page_count(pages);
  std::vector<bool> nodes{};

  void mark(PageId id) {
    if (id >= page_count || (id < nodes.size() && nodes[id]))
      tree::fail_damaged(pages, id, "it has two owners, or lies outside the file");
    if (id >= nodes.size()) nodes.resize(id + 1);
    nodes[id] = true;
  }

  void descend(const auto& read) {
    if (omissions == nullptr) return mark_subtree(read().node);
    std::optional<tree::HeldNode> held;
    if (omissions->spare_after_retries([&] { held.emplace(read()); }))
      omissions->spare([&] { mark_subtree(held.value().node); });
  }

  void mark_subtree(const tree::Node& node) {
    meter.check_interrupted();
    if (node.level() >= level_min) mark(node.id());
    for (uint32_t index = 0; node.level() > level_min && index <= node.count(); ++index) {
      if (node.level() == level_min + 1) {
        mark(node.child(index));
      } else {
        descend([&] { return tree::read_child(pages, node, index); });
      }
    }
  }
};

}  // namespace

std::vector<PageId> listed_roots(PageReader& pages) {
  std::vector<PageId> roots;
  for (const tree::ListedTree& listed : tree::list_trees(pages)) roots.push_back(listed.root(pages));
  return roots;
}

std::vector<PageId> all_roots(PageReader& pages) {
  std::vector<PageId> roots = listed_roots(pages);
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages, tree::Loans::left_out))
    roots.push_back(hidden.root);
  std::erase(roots, 0);
  return roots;
}

std::vector<bool> find_nodes(PageReader& pages, const std::vector<PageId>& roots, uint32_t level_min,
                             const Meter& meter, Omissions* omissions) {
  NodeMarker marker{pages, meter, level_min, omissions};
  for (const PageId root : roots) {
    if (root != 0) marker.descend([&] { return tree::read_node(pages, root); });
  }
  return std::move(marker.nodes);
}

std::vector<uint64_t> hidden_trees_with_rows(PageReader& pages) {
  std::vector<uint64_t> ids;
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages, tree::Loans::left_out)) {
    if (hidden.root != 0 && !tree::is_empty(pages, hidden.root)) ids.push_back(hidden.id);
  }
  return ids;
}

std::optional<LogPosition> start_of_bulk_loads(PageReader& pages) {
  std::optional<LogPosition> start;
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages, tree::Loans::left_out)) {
    if (hidden.root == 0 && hidden.owner != tree::HiddenTree::garbage)
      start = std::min(start.value_or(last_position), tree::noted_start(hidden));
  }
  return start;
}

}  // namespace wharf::ops
