#include "ops/backup/node_finder.h"

#include "base/hooks.h"
#include "ops/page_runs.h"

namespace wharf::ops {
namespace {

constexpr uint64_t pages_per_descent = 64;
constexpr uint64_t descents_min = 256;

}  // namespace

NodeFinder::NodeFinder(PageReader& pages, const Meter& meter, uint64_t pages_in_use, uint64_t pages_to_read,
                       Omissions* omissions)
    : pages_(pages),
      meter_(meter),
      omissions_(omissions),
      roots_(all_roots(pages)),
      is_root_(roots_.begin(), roots_.end()),
      descents_left_(descents_min + pages_in_use / pages_per_descent) {
  if (pages_to_read >= std::min(descents_left_, pages_in_use)) walk_all();
}

void NodeFinder::walk_all() {
  all_nodes_ = find_nodes(pages_, roots_, 0, meter_, omissions_);
}

bool NodeFinder::is_node(const PageRef& page) {
  const PageId id = page.id();
  if (all_nodes_) return id < all_nodes_->size() && (*all_nodes_)[id];
  if (is_root_.contains(id)) return true;
  if (load<tree::NodeHeader>(page.body()).kind != tree::PageKind::node) return false;
  uint32_t level = 0;
  std::optional<std::string> key;  // only a root can have none
  const auto parse = [&] {
    const tree::Node node(pages_, id, page.body());
    level = node.level();
    if (node.count() != 0) key = node.key(0);
  };
  if (caught(parse, Errc::corrupt) || !key) return false;

  for (auto root = roots_.begin(); root != roots_.end(); ++root) {
    if (descents_left_-- == 0 || sometimes("backup.walks_all_branches")) {
      walk_all();
      return is_node(page);
    }
    if (!leads_to(*root, id, level, *key)) continue;
    std::rotate(roots_.begin(), root, root + 1);
    return true;
  }
  return false;
}

bool NodeFinder::leads_to(PageId root, PageId id, uint32_t level, std::string_view key) {
  tree::HeldNode held = tree::read_node(pages_, root);
  while (held.node.level() > level + 1) held.read_child(pages_, held.node, held.node.child_index(key));
  return held.node.level() == level + 1 && held.node.child(held.node.child_index(key)) == id;
}

}  // namespace wharf::ops
