#include "ops/salvage/tolerant_walk.h"

#include <set>

#include "base/scope_exit.h"
#include "tree/check.h"
#include "tree/value_pages.h"

namespace wharf::ops {
namespace {

constexpr uint32_t walk_ahead_pages = 256;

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
  if (id >= taken_.size() || (stale_above_ ? taken_ : owned_)[id]) return std::nullopt;
  if (id % walk_ahead_pages == 0) pages_.prefetch(id, 2 * walk_ahead_pages);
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
  if (!stale_above_) owned_[place.page] = true;
  const bool stale = stale_reads_ != stale_before;
  if (stale) note_stale(place, gaps);
  const ScopeExit leave([this, above = std::exchange(stale_above_, stale_above_ || stale)]() noexcept {
    stale_above_ = above;
  });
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

std::vector<Gap> TolerantWalk::walk(PageId root, const Range& keys, const VisitRow& visit,
                                    bool named_by_stale) {
  std::vector<Gap> gaps;
  if (root == 0) return gaps;
  if (named_by_stale) note_stale({root, tree::depth_max, keys}, gaps);
  const ScopeExit leave(
      [this, above = std::exchange(stale_above_, stale_above_ || named_by_stale)]() noexcept {
        stale_above_ = above;
      });
  walk_node({root, tree::depth_max, keys}, visit, gaps);
  return gaps;
}

// Errc::corrupt if the value's list of pages is damaged.
void TolerantWalk::for_each_run(const tree::Value& value, const std::function<void(tree::Run)>& visit) {
  if (value.size() > limits::value_bytes_max) tree::fail_damaged(pages_, value.page, "its value is too long");
  const auto check = [&](tree::Run run) {
    if (run.end() > taken_.size()) tree::fail_damaged(pages_, run.first, "it lies outside the file");
    visit(run);
  };
  tree::walk_value(pages_, value, check, [&](PageId id) { check({id, 1}); });
}

std::optional<Bytes> TolerantWalk::read_value(const tree::Value& value) {
  if (!value.is_large()) return value.local;
  const bool is_sound = undamaged([&] {
    // Pages that are taken are no orphans, and a stale value's may be nodes by now.
    for_each_run(value, [&, stale_before = stale_reads_](tree::Run run) {
      if (stale_above_ || stale_reads_ != stale_before) return;
      for (std::vector<bool>* pages : {&taken_, &owned_})
        std::fill_n(pages->begin() + run.first, run.count, true);
    });
    tree::read_value(pages_, value, value_);
  });
  meter_.add(value.paged_bytes);
  return is_sound ? std::optional<Bytes>(value_) : std::nullopt;
}

void TolerantWalk::mark_unused(tree::Run run) {
  for (uint64_t id = run.first; id < std::min<uint64_t>(run.end(), unused_.size()); ++id) unused_[id] = true;
}

TolerantWalk::Claimant TolerantWalk::claims_of(PageId id, const SoundNode& sound) {
  const tree::Node& node = sound.node;
  Claimant claimant{.page = id};
  if (sound.keys.empty()) return claimant;
  claimant.orphan = {id, node.level(), sound.keys.front(), sound.keys.back()};
  for (uint32_t index = 0; !node.is_leaf() && index <= node.count(); ++index)
    claimant.children.push_back(node.child(index));
  for (uint32_t index = 0; node.is_leaf() && index < node.count(); ++index) {
    if (const tree::Value value = node.value(index); value.is_large())
      undamaged([&] { for_each_run(value, [&](tree::Run run) { claimant.values.push_back(run); }); });
  }
  return claimant;
}

std::vector<bool> TolerantWalk::value_pages_of(std::span<const Claimant> claimants,
                                               const std::vector<bool>& except) const {
  std::vector<bool> pages(taken_.size());
  for (const Claimant& claimant : claimants) {
    if (except[claimant.page]) continue;
    for (const tree::Run run : claimant.values) std::fill_n(pages.begin() + run.first, run.count, true);
  }
  return pages;
}

// A page of a value has no header, and may look like any node. So only the claims of unclaimed leaves are believed.
Orphans TolerantWalk::find_orphans() {
  std::vector<Claimant> claimants;
  std::vector<PageId> no_nodes;
  for (PageId id = tree::first_allocated_page; id < taken_.size(); ++id) {
    if (taken_[id] || unused_[id]) continue;
    if (const std::optional<SoundNode> sound = read_sound(id, {})) {
      claimants.push_back(claims_of(id, *sound));
    } else if (undamaged([&] { pages_.read(id); })) {
      no_nodes.push_back(id);
    }
  }
  const std::vector<bool> in_values = value_pages_of(claimants, value_pages_of(claimants, taken_));
  std::erase_if(claimants, [&](const Claimant& claimant) { return in_values[claimant.page]; });
  std::set<PageId> children;
  for (const Claimant& claimant : claimants)
    children.insert(claimant.children.begin(), claimant.children.end());

  Orphans orphans{.may_be_values = !std::ranges::all_of(no_nodes, [&](PageId id) { return in_values[id]; })};
  for (Claimant& claimant : claimants) {
    if (claimant.orphan && !children.contains(claimant.page))
      orphans.nodes.push_back(std::move(*claimant.orphan));
  }
  return orphans;
}

}  // namespace wharf::ops
