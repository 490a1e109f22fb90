#include "tree/cursor.h"

#include "base/preload.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

constexpr uint32_t leaves_before_prefetch = 3;  // a shorter walk is probably not a scan
constexpr uint32_t prefetch_leaves_max = 128;

// Prefetches children [begin, end), joining those that are neighbours in the file.
void prefetch_children(PageReader& pages, const Node& parent, uint32_t begin, uint32_t end) {
  while (begin < end) {
    Run run{parent.child(begin++), 1};
    for (; begin < end && parent.child(begin) == run.end(); ++begin) ++run.count;
    pages.prefetch(run.first, run.count);
  }
}

}  // namespace

Found find(PageReader& pages, PageId root, std::string_view key) {
  HeldNode at = read_node(pages, root);
  SearchGuide* guide = nullptr;
  while (!at.node.is_leaf()) guide = at.skim_child(pages, at.node.child_index(key, guide));
  const Place place = at.node.search(key, guide);
  if (!place.exact) return {std::move(at.page), std::nullopt};
  return {std::move(at.page), at.node.value(place.index)};
}

bool Cursor::first() {
  begin_walk();
  path_.seek_start(Direction::forward);
  enter_leaf();
  return settle_forward();
}

bool Cursor::last() {
  begin_walk();
  path_.seek_start(Direction::backward);
  enter_leaf();
  return step_back();
}

bool Cursor::seek(std::string_view key) {
  begin_walk();
  path_.seek(key);
  enter_leaf();
  return settle_forward();
}

bool Cursor::seek_before(std::string_view key) {
  begin_walk();
  path_.seek(key);
  enter_leaf();
  return step_back();
}

void Cursor::begin_walk() {
  valid_ = false;
  leaves_walked_ = 0;
  leaves_prefetched_ = 0;
}

void Cursor::enter_leaf() {
  const Step& at = path_.leaf();
  if (at.node.prefix().size() > limits::key_bytes_max) at.node.damaged("a key is too long");
  copy_bytes(key_, at.node.prefix());
  if (observer_ != nullptr) observer_->entered(at.page);
}

bool Cursor::settle_forward() {
  return path_.leaf().index < path_.leaf().node.count() ? load_row() : leave_leaf(Direction::forward);
}

bool Cursor::leave_leaf(Direction direction) {
  const bool forward = direction == Direction::forward;
  const bool was_on_row = std::exchange(valid_, false);
  if (!path_.step_leaf(direction)) return false;
  Step& at = path_.leaf();
  preload(at.node.body(), pages_->body_bytes());
  if (was_on_row) {
    // Each leaf must take the walk further, or branches that share children could make it endless.
    for (const uint32_t index : {0U, at.node.count() - 1}) {
      const int order = at.node.compare(index, key());
      if (forward ? order <= 0 : order >= 0) at.node.damaged("its keys are out of order");
    }
  }
  enter_leaf();
  prefetch(direction);
  if (!forward) --at.index;
  return load_row();
}

// Looks ahead about as far as the walk has come, so a short scan wastes little.
void Cursor::prefetch(Direction direction) {
  if (leaves_prefetched_ > 0) --leaves_prefetched_;
  if (++leaves_walked_ < leaves_before_prefetch) return;
  const uint32_t wanted = std::min(leaves_walked_, prefetch_leaves_max / 2) * 2;
  if (leaves_prefetched_ > wanted / 2) return;

  const Step& parent = path_[path_.depth() - 2];
  const bool forward = direction == Direction::forward;
  const uint32_t ahead = std::min(wanted, forward ? parent.node.count() - parent.index : parent.index);
  if (ahead <= leaves_prefetched_) return;
  const uint32_t begin = forward ? parent.index + 1 + leaves_prefetched_ : parent.index - ahead;
  prefetch_children(*pages_, parent.node, begin, begin + ahead - leaves_prefetched_);
  leaves_prefetched_ = ahead;
}

}  // namespace wharf::tree
