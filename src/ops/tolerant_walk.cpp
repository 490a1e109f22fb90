#include "ops/tolerant_walk.h"

#include <set>

#include "tree/check.h"
#include "tree/value_pages.h"

namespace wharf::ops {
namespace {

constexpr uint32_t read_ahead_pages = 256;

// Nodes come in the order of their keys, and a parent before its children. So one gap serves for neighbours.
void note_stale(Gap place, std::vector<Gap>& gaps) {
  if (gaps.empty() || !gaps.back().stale ||
      (gaps.back().keys.end && *gaps.back().keys.end < place.keys.begin)) {
    place.stale = true;
    gaps.push_back(std::move(place));
  } else if (gaps.back().keys.end == place.keys.begin) {
    gaps.back().keys.end = std::move(place.keys.end);
  }
}

}  // namespace

std::optional<TolerantWalk::SoundNode> TolerantWalk::read_sound(PageId id, const Range& keys) {
  if (is_taken(id)) return std::nullopt;
  if (id % read_ahead_pages == 0) pages_.prefetch(id, 2 * read_ahead_pages);
  SoundNode sound;
  const bool is_sound = undamaged([&] {
    sound = {tree::read_node(pages_, id)};
    const tree::Node& node = sound.node;
    sound.keys = tree::checked_keys(pages_, node, {keys.begin, keys.end});
    for (uint32_t index = 0; node.is_leaf() && index < node.count(); ++index) node.value(index);
    for (uint32_t index = 0; !node.is_leaf() && index <= node.count(); ++index) node.child(index);
  });
  meter_.add(pages_.page_bytes());
  return is_sound ? std::optional(std::move(sound)) : std::nullopt;
}

void TolerantWalk::walk_node(Gap place, const VisitRow& visit, std::vector<Gap>& gaps) {
  const uint64_t stale_before = stale_reads_;
  const std::optional<SoundNode> sound = read_sound(place.page, place.keys);
  if (!sound || (place.level != tree::depth_max && sound->node.level() != place.level)) {
    return gaps.push_back(std::move(place));
  }
  taken_[place.page] = true;
  if (stale_reads_ != stale_before) note_stale(place, gaps);
  const tree::Node& node = sound->node;
  const std::vector<std::string>& keys = sound->keys;
  if (node.is_leaf()) {
    for (uint32_t index = 0; index < keys.size(); ++index) visit(sound->page, keys[index], node.value(index));
    return;
  }
  for (uint32_t index = 0; index <= keys.size(); ++index) {
    Range part{index == 0 ? place.keys.begin : keys[index - 1],
               index == keys.size() ? place.keys.end : keys[index]};
    walk_node({node.child(index), node.level() - 1, std::move(part)}, visit, gaps);
  }
}

std::vector<Gap> TolerantWalk::walk(PageId root, const Range& keys, const VisitRow& visit) {
  std::vector<Gap> gaps;
  if (root != 0) walk_node({root, tree::depth_max, keys}, visit, gaps);
  return gaps;
}

std::optional<Bytes> TolerantWalk::read_value(const tree::Value& value) {
  if (!value.is_large()) return value.local;
  const auto take = [&](tree::Run run) {
    if (run.end() > taken_.size()) tree::fail_damaged(pages_, run.first, "it lies outside the file");
    std::fill_n(taken_.begin() + run.first, run.count, true);
  };
  const bool is_sound = value.size() <= limits::value_bytes_max && undamaged([&] {
                          tree::walk_value(pages_, value, take, [&](PageId id) { take({id, 1}); });
                          tree::read_value(pages_, value, value_);
                        });
  meter_.add(value.paged_bytes);
  return is_sound ? std::optional<Bytes>(value_) : std::nullopt;
}

void TolerantWalk::mark_unused(tree::Run run) {
  for (uint64_t id = run.first; id < std::min<uint64_t>(run.end(), unused_.size()); ++id) unused_[id] = true;
}

std::vector<Orphan> TolerantWalk::find_orphans() {
  std::vector<Orphan> orphans;
  std::set<PageId> children;
  for (PageId id = tree::first_allocated_page; id < taken_.size(); ++id) {
    const std::optional<SoundNode> sound = unused_[id] ? std::nullopt : read_sound(id, {});
    if (!sound || sound->keys.empty()) continue;
    const tree::Node& node = sound->node;
    orphans.push_back({id, node.level(), sound->keys.front(), sound->keys.back()});
    for (uint32_t index = 0; !node.is_leaf() && index <= node.count(); ++index)
      children.insert(node.child(index));
  }
  std::erase_if(orphans, [&](const Orphan& orphan) { return children.contains(orphan.page); });
  return orphans;
}

}  // namespace wharf::ops
