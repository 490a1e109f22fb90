#include "ops/page_runs.h"

#include <algorithm>

#include "tree/catalog.h"
#include "tree/listed_trees.h"
#include "tree/node.h"

namespace wharf::ops {
namespace {

using tree::Run;

std::vector<Run> joined(PageReader& pages, std::vector<Run> runs) {
  const uint32_t page_count = tree::page_count(pages);
  std::ranges::sort(runs, {}, &Run::first);
  std::vector<Run> result;
  for (const Run& run : runs) {
    if (!tree::is_within(run, page_count) || (!result.empty() && run.first < result.back().end())) {
      tree::fail_damaged(pages, run.first, "it is listed as unused twice, or lies outside the file");
    }
    tree::append_run(result, run);
  }
  return result;
}

// No page can be marked twice, so the walk is short whatever the pages say. The marks end at the last node,
// since a damaged count of pages may be huge.
struct NodeMarker {
  PageReader& pages;
  const Meter& meter;
  uint32_t level_min;
  uint32_t page_count = tree::page_count(pages);
  std::vector<bool> nodes{};

  void mark(PageId id) {
    if (id >= page_count || (id < nodes.size() && nodes[id]))
      tree::fail_damaged(pages, id, "it has two owners, or lies outside the file");
    if (id >= nodes.size()) nodes.resize(id + 1);
    nodes[id] = true;
  }

  void mark_subtree(const tree::Node& node) {
    meter.check_interrupted();
    if (node.level() >= level_min) mark(node.id());
    for (uint32_t index = 0; node.level() > level_min && index <= node.count(); ++index) {
      if (node.level() == level_min + 1) {
        mark(node.child(index));
      } else {
        mark_subtree(tree::read_child(pages, node, index).node);
      }
    }
  }
};

}  // namespace

std::vector<Run> runs_in_use(PageReader& pages) {
  std::vector<Run> unused;
  tree::walk_free_pages(
      pages, [&](Run run) { unused.push_back(run); }, [](PageId /*id*/) {});
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages)) {
    unused.insert(unused.end(), hidden.reserved.begin(), hidden.reserved.end());
  }
  unused = joined(pages, std::move(unused));
  unused.push_back({tree::page_count(pages), 0});

  std::vector<Run> used;
  PageId next = first_user_page;
  for (const Run& run : unused) {
    if (run.first > next) used.push_back({next, run.first - next});
    next = run.end();
  }
  return used;
}

std::vector<Run> free_runs(PageReader& pages) {
  std::vector<Run> runs;
  const auto add = [&](Run run) { runs.push_back(run); };
  tree::walk_free_pages(pages, add, [&](PageId id) { add({id, 1}); });
  return joined(pages, std::move(runs));
}

uint64_t pages_in(const std::vector<Run>& runs) {
  uint64_t count = 0;
  for (const Run& run : runs) count += run.count;
  return count;
}

std::vector<PageId> listed_roots(PageReader& pages) {
  std::vector<PageId> roots;
  for (const tree::ListedTree& listed : tree::list_trees(pages)) roots.push_back(listed.root(pages));
  return roots;
}

std::vector<bool> find_nodes(PageReader& pages, const std::vector<PageId>& roots, uint32_t level_min,
                             const Meter& meter) {
  NodeMarker marker{pages, meter, level_min};
  for (const PageId root : roots) {
    if (root != 0) marker.mark_subtree(tree::read_node(pages, root).node);
  }
  return std::move(marker.nodes);
}

bool has_bulk_load(PageReader& pages) {
  return std::ranges::any_of(tree::list_hidden(pages), [](const tree::HiddenTree& hidden) {
    return hidden.root == 0 && hidden.owner != tree::HiddenTree::garbage;
  });
}

}  // namespace wharf::ops
