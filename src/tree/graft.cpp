#include "tree/graft.h"

#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
#include "tree/cursor.h"
#include "tree/node_editor.h"
#include "tree/reshape.h"
#include "tree/writer.h"

namespace wharf::tree {
namespace {

// A graft can leave a nearly empty leaf on each side, so shorter ones would waste too much space.
constexpr size_t grafted_leaves_min = 8;

struct Scion {
  std::vector<HeldNode> leaves;
  bool has_large_values = false;
};

class LeafCounter final : public LeafObserver {
 public:
  void entered(const PageRef& /*leaf*/) override { ++count; }
  uint32_t count = 0;
};

// Whether the leaf has every key from the cursor's up to its own last. If so, the cursor is left past those.
bool supersedes(const Node& leaf, Cursor& old_rows) {
  if (!old_rows.valid() || leaf.compare(leaf.count() - 1, old_rows.key()) < 0) return true;
  for (uint32_t index = 0; index < leaf.count() && old_rows.valid(); ++index) {
    const int order = leaf.compare(index, old_rows.key());
    if (order > 0) return false;
    if (order == 0) old_rows.next();
  }
  return true;
}

// It reads the target's leaves on either side too. So a graft needs no page that has not proved readable.
// It is never inlined, so that its cursor is off the stack during the edits.
[[gnu::noinline]] void survey(PageReader& pages, PageId source, PageId target, uint32_t leaves_max,
                              Scion& scion) {
  Path path(pages, source);
  path.seek_start(Direction::forward);
  if (path.depth() == 1 || path.leaf().node.count() == 0) return;
  LeafCounter old_leaves;
  Cursor old_rows(pages, target, &old_leaves);
  old_rows.seek_before(path.leaf().node.key(0)) ? old_rows.next() : old_rows.first();
  old_leaves.count = 0;
  while (scion.leaves.size() < leaves_max) {
    HeldNode leaf = path.leaf();
    for (uint32_t index = 0; index < leaf.node.count(); ++index) {
      const auto tag = load<Tag>(leaf.node.payload(index).data());
      if ((tag & tag_flag) != 0) return;
      scion.has_large_values |= (tag & tag_large) != 0;
    }
    if (!supersedes(leaf.node, old_rows) || old_leaves.count > leaves_max ||
        !path.step_leaf(Direction::forward))
      return;
    scion.leaves.push_back(std::move(leaf));
  }
}

}  // namespace

uint32_t graft_leaves(PageEditor& pages, PageId source, PageId target, uint32_t leaves_max) {
  Scion scion;
  unrecorded(
      "moving the rows one by one may not need that page",
      [&] { survey(pages, source, target, leaves_max, scion); }, Errc::corrupt, Errc::io);
  if (scion.leaves.empty() || (scion.leaves.size() < grafted_leaves_min && !sometimes("tree.grafts_few")))
    return 0;

  const Node& last_leaf = scion.leaves.back().node;
  const std::string last_key = last_leaf.key(last_leaf.count() - 1);
  if (Writer(pages, target).erase_range(scion.leaves[0].node.key(0), last_key + '\0')) throw EditorFull{};
  Path to(pages, target);
  if (!end_leaf_before(pages, to, last_key)) return 0;
  reached("tree.grafted");
  NodeEditor(pages, to.leaf().node).touch();
  if (scion.has_large_values) NodeEditor::set_root_flag(pages, to[0].node, NodeHeader::has_large_values);
  Path from(pages, source);
  for (const HeldNode& leaf : scion.leaves) {
    from.seek_start(Direction::forward);
    detach_leaf(pages, from);
    const std::string first_key = leaf.node.key(0);
    to.seek(first_key);
    attach_leaf(pages, to, first_key, leaf.node.id());
  }
  from.seek_start(Direction::forward);
  NodeEditor(pages, from.leaf().node).touch();
  NodeEditor(pages, scion.leaves.back().node).touch();
  return scion.leaves.size();
}

}  // namespace wharf::tree
