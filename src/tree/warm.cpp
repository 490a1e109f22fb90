#include "tree/warm.h"

#include "tree/leaks.h"
#include "tree/path.h"
#include "tree/reshape.h"

namespace wharf::tree {

void warm(PageReader& pages, PageId root, std::string_view key, std::optional<uint64_t> value_bytes) {
  Path path(pages, root);
  const bool exists = path.seek(key);
  if (path.depth() == 1) return;
  const Step& at = path.leaf();
  const uint64_t overhead = sizeof(CellPointer) + key.size() + sizeof(Tag);
  const uint64_t removed = exists ? overhead + at.node.value(at.index).local.size() : 0;
  const uint64_t added = value_bytes ? overhead + *value_bytes : 0;
  const uint64_t used = std::max(at.node.used_bytes() + added, removed) - removed;
  const bool reshapes = added < removed ? is_thin(used, at.node.capacity()) : used > at.node.capacity();
  if (!reshapes) return;
  const Step& parent = path[path.depth() - 2];
  // The change does without a sibling that cannot be read.
  if (parent.index > 0) is_readable(pages, parent.node.child(parent.index - 1));
  if (parent.index < parent.node.count()) is_readable(pages, parent.node.child(parent.index + 1));
}

uint64_t warm_range(PageReader& pages, PageId root, std::string_view begin,
                    std::optional<std::string_view> end, uint64_t leaves_max) {
  warm(pages, root, begin, std::nullopt);
  Path path(pages, root);
  path.seek(begin);
  uint64_t leaves = 1;
  for (; leaves < leaves_max; ++leaves) {
    const Node& leaf = path.leaf().node;
    if (end && leaf.count() != 0 && leaf.compare(leaf.count() - 1, *end) >= 0) break;
    if (!path.step_leaf(Direction::forward)) break;
  }
  return leaves;
}

}  // namespace wharf::tree
