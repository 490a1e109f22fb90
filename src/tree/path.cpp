#include "tree/path.h"

#include <utility>

namespace wharf::tree {

bool Path::seek(std::string_view key) {
  if (depth_ != 0) {
    Place place{leaf().index};
    if (leaf().node.try_step_to(key, place) && (place.index < leaf().node.count() || leaf_ends_after(key))) {
      leaf().index = place.index;
      return place.exact;
    }
  }
  if (!is_at_leaf_of(key)) {
    ++descents_;
    hold_root();
    uint32_t depth = 0;
    for (; !steps_[depth].node.is_leaf(); ++depth) {
      steps_[depth].index = steps_[depth].node.child_index(key);
      hold_child_of(depth);
    }
    depth_ = depth + 1;
  }
  const Place place = leaf().node.search(key);
  leaf().index = place.index;
  return place.exact;
}

void Path::seek_start(Direction direction) {
  hold_root();
  descend_to_start(0, direction);
}

bool Path::step_leaf(Direction direction) {
  const bool forward = direction == Direction::forward;
  for (uint32_t depth = depth_ - 1; depth-- > 0;) {
    Step& step = steps_[depth];
    if (step.index == (forward ? step.node.count() : 0)) continue;
    step.index = forward ? step.index + 1 : step.index - 1;
    depth_ = 0;
    hold_child_of(depth);
    descend_to_start(depth + 1, direction);
    if (leaf().node.count() == 0) leaf().node.damaged("it is an empty leaf below a branch");
    return true;
  }
  return false;
}

void Path::clear() {
  depth_ = 0;
  while (held_ > 0) steps_[--held_].page = {};
}

bool Path::on_right_edge(uint32_t depth) const {
  return std::all_of(steps_.begin(), steps_.begin() + depth,
                     [](const Step& step) { return step.index == step.node.count(); });
}

// The leaf's bounds are the nearest keys on either side of the path.
bool Path::leaf_ends_after(std::string_view key) const {
  for (uint32_t depth = depth_ - 1; depth-- > 0;) {
    const Step& step = steps_[depth];
    if (step.index < step.node.count()) return step.node.compare(step.index, key) > 0;
  }
  return true;
}

bool Path::leaf_begins_after(std::string_view key) const {
  for (uint32_t depth = depth_ - 1; depth-- > 0;) {
    const Step& step = steps_[depth];
    if (step.index > 0) return step.node.compare(step.index - 1, key) > 0;
  }
  return false;
}

void Path::hold_root() {
  depth_ = 0;
  if (held_ > 0) return;
  steps_[0].read(*pages_, root_);
  held_ = 1;
}

void Path::hold_child_of(uint32_t depth) {
  const Step& parent = steps_[depth];
  Step& child = steps_[depth + 1];
  if (held_ > depth + 1 && child.node.id() == parent.node.child(parent.index)) return;
  const uint32_t held = std::exchange(held_, depth + 1);  // a step whose read fails is not held
  child.read_child(*pages_, parent.node, parent.index);
  held_ = std::max(held, depth + 2);
}

void Path::descend_to_start(uint32_t depth, Direction direction) {
  for (;; ++depth) {
    Step& step = steps_[depth];
    step.index = direction == Direction::forward ? 0 : step.node.count();
    if (step.node.is_leaf()) break;
    hold_child_of(depth);
  }
  depth_ = depth + 1;
}

}  // namespace wharf::tree
