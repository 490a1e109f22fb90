// Tells whether a page is a node, for work that reads few of a snapshot's pages.
//
// A page cannot say so itself, since a large value's pages may hold anything. So one that looks like a node is sought
// in the trees, by its first key. Once that has cost as much as reading every branch would, it does that instead.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "ops/meter.h"
#include "ops/omissions.h"
#include "tree/node.h"

namespace wharf::ops {

class NodeFinder {
 public:
  // It may be asked about up to `pages_to_read` of the pages in use.
  NodeFinder(PageReader& pages, const Meter& meter, uint64_t pages_in_use, uint64_t pages_to_read,
             Omissions* omissions = nullptr);

  bool is_node(const PageRef& page);

 private:
  bool leads_to(PageId root, PageId id, uint32_t level, std::string_view key);
  void walk_all();

  PageReader& pages_;
  const Meter& meter_;
  Omissions* omissions_;       // if set, a walk of everything goes around damage
  std::vector<PageId> roots_;  // the last that led to a node is first
  std::set<PageId> is_root_;
  uint64_t descents_left_;
  std::optional<std::vector<bool>> all_nodes_;
};

}  // namespace wharf::ops
