#include "tree/lookahead.h"

#include "base/hooks.h"
#include "tree/node.h"

namespace wharf::tree {

// It goes down a level at a time, so that branches are asked for together too.
size_t Lookahead::ask(PageReader& pages, PageId root, const std::vector<std::string>& keys) {
  std::vector<PageId> nodes(keys.size(), root);  // the one that each key has reached
  const auto descend = [&] {
    for (uint32_t level = read_node(pages, root).node.level(); level > 0; --level) {
      HeldNode held;
      for (size_t at = 0; at < nodes.size(); ++at) {
        if (at > 0 && !pages.waits_for_disk()) return nodes.resize(at);
        if (!held.page || held.node.id() != nodes[at]) held.read(pages, nodes[at]);
        if (held.node.level() != level) return;
        nodes[at] = held.node.child(held.node.child_index(keys[at]));
        if (at == 0 || nodes[at] != nodes[at - 1]) pages.prefetch(nodes[at], 1);
      }
    }
  };
  reached("lookahead.asks");
  if (keys.size() > 1)
    unrecorded("the read itself reports it", descend, Errc::corrupt, Errc::io, Errc::snapshot_expired);
  return nodes.size();
}

}  // namespace wharf::tree
