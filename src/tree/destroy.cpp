#include "tree/destroy.h"

#include "base/hooks.h"
#include "tree/leaks.h"
#include "tree/node_editor.h"
#include "tree/value_pages.h"

namespace wharf::tree {
namespace {

// For the free list, and for the caller to record the outcome.
constexpr uint32_t spare_pages = 5;

class Destroyer {
 public:
  Destroyer(PageEditor& pages, const Node& root, uint32_t frees_max)
      : pages_(pages),
        frees_max_(frees_max),
        pages_kept_(root.level() + 1 + spare_pages),
        reads_leaves_((root.header().root_flags & NodeHeader::has_large_values) != 0) {}

  // Returns whether the node is gone, with all below it.
  bool destroy(Node& node) {
    const uint32_t unkeyed = node.is_leaf() ? 0 : 1;
    const uint32_t size = node.count() + unkeyed;
    uint32_t left = size;
    while (left > 0 && (node.is_leaf() ? destroy_value(node, left - 1) : destroy_child(node, left - 1)))
      --left;
    if (left == 0) {
      free_page(node.id());
    } else if (left < size) {
      NodeEditor(pages_, node).remove(left - unkeyed, node.count());
    }
    return left == 0;
  }

 private:
  bool may_go_on() const { return frees_ == 0 || (frees_ < frees_max_ && pages_.pages_left() > pages_kept_); }

  bool destroy_value(const Node& leaf, uint32_t index) {
    const Value value = leaf.value(index);
    if (!value.is_large()) return true;
    if (!may_go_on()) return false;
    free_value(pages_, value);
    ++frees_;
    return true;
  }

  bool destroy_child(const Node& branch, uint32_t index) {
    if (!may_go_on()) return false;
    if (branch.level() == 1 && !reads_leaves_) {
      free_page(branch.child(index));
      return true;
    }
    if (!is_readable(pages_, branch.child(index))) {
      free_unreadable(pages_, branch.child(index));
      ++frees_;
      return true;
    }
    HeldNode child = read_child(pages_, branch, index);
    return destroy(child.node);
  }

  void free_page(PageId id) {
    free_run(pages_, {id, 1});
    ++frees_;
  }

  PageEditor& pages_;
  uint32_t frees_max_;
  uint32_t pages_kept_;
  bool reads_leaves_;
  uint32_t frees_ = 0;
};

}  // namespace

bool destroy_chunk(PageEditor& pages, PageId root, uint32_t frees_max) {
  if (!is_readable(pages, root)) {
    free_unreadable(pages, root);
    return true;
  }
  HeldNode held = read_node(pages, root);
  if (Destroyer(pages, held.node, frees_max).destroy(held.node)) return true;
  reached("tree.destroy_paused");
  NodeEditor::set_root_flag(pages, held.node, NodeHeader::being_destroyed);
  return false;
}

}  // namespace wharf::tree
