#include "tree/right_edge.h"

#include "base/hooks.h"
#include "tree/node_editor.h"
#include "tree/reshape.h"
#include "tree/space.h"
#include "tree/writer.h"

namespace wharf::tree {

RightEdge::RightEdge(PageEditor& pages, PageId root) : pages_(pages), path_(pages, root) {
  path_.seek_start(Direction::backward);
}

void RightEdge::append(std::string_view key, std::string_view value) {
  const Payload payload(Value{.local = value});
  Step& at = path_.leaf();
  const bool may_fit = at.node.used_bytes() + key.size() + payload.size() <= at.node.capacity();
  if (may_fit && NodeEditor(pages_, at.node).try_insert(at.index, key, payload)) return;
  if (path_.depth() == 1 || !try_new_leaf(key, payload)) insert_with_reshape(pages_, path_, key, payload);
}

bool RightEdge::try_new_leaf(std::string_view key, const Payload& payload) {
  Step& parent = path_[path_.depth() - 2];
  const PageId id = create_tree(pages_);
  if (!NodeEditor(pages_, parent.node).try_insert(parent.node.count(), key, Payload(id))) {
    free_run(pages_, {id, 1});
    return false;
  }
  reached("tree.leaf_appended");
  HeldNode leaf = read_node(pages_, id);
  const bool fits = NodeEditor(pages_, leaf.node).try_insert(0, key, payload);
  INVARIANT(fits);
  return true;
}

}  // namespace wharf::tree
