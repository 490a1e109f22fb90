#include "ops/backup/separators.h"

#include <optional>

#include "base/hooks.h"
#include "tree/entries.h"
#include "tree/path.h"
#include "tree/run.h"

namespace wharf::ops {
namespace {

using tree::Direction;

// No new separator is longer than the old one, or lacks the branch's prefix. So they all fit.
std::string fresh_separator(PageReader& pages, const tree::Node& branch, uint32_t index) {
  std::string old = branch.key(index);
  std::optional<std::string> above = edge_key(pages, branch, index + 1, Direction::forward);
  if (!above || above->starts_with(old)) return old;
  const size_t shared = std::ranges::mismatch(*above, old).in1 - above->begin();
  if (shared >= branch.prefix().size() || branch.count() == 1) return above->substr(0, shared + 1);

  reached("backup.separator_from_below");
  const std::optional<std::string> below = edge_key(pages, branch, index, Direction::backward);
  return below ? separator_above(*below, branch.prefix().size()) : old;
}

}  // namespace

std::optional<std::string> edge_key(PageReader& pages, const tree::Node& branch, uint32_t child,
                                    Direction direction) {
  const bool first = direction == Direction::forward;
  tree::HeldNode held = tree::read_child(pages, branch, child);
  while (!held.node.is_leaf()) held.read_child(pages, held.node, first ? 0 : held.node.count());
  if (held.node.count() == 0) return std::nullopt;
  return held.node.key(first ? 0 : held.node.count() - 1);
}

std::string separator_above(const std::string& key, size_t prefix_bytes) {
  const size_t last = key.find_first_not_of('\xFF', prefix_bytes);
  if (last == std::string::npos) return key + '\0';
  return key.substr(0, last) + static_cast<char>(key[last] + 1);
}

void replace_stale_separators(PageReader& pages, const tree::Node& branch, MutableBytes body) {
  tree::Run ahead{branch.child(0), 1};
  for (uint32_t index = 1; index <= branch.count(); ++index, ++ahead.count) {
    if (branch.child(index) == ahead.end()) continue;
    pages.prefetch(ahead.first, ahead.count);
    ahead = {branch.child(index), 0};
  }
  pages.prefetch(ahead.first, ahead.count);

  const auto scratch = std::make_unique_for_overwrite<Scratch>();
  tree::Entries entries(pages.body_bytes(), branch.level(), *scratch);
  entries.insert(0, {}, tree::Payload(branch.child(0)));
  bool changed = false;
  for (uint32_t index = 0; index < branch.count(); ++index) {
    const std::string key = fresh_separator(pages, branch, index);
    changed = changed || branch.compare(index, key) != 0;
    entries.insert(index + 1, key, tree::Payload(branch.child(index + 1)));
  }
  if (changed) {
    reached("backup.replaced_separators");
    if (entries.reach_forward(0) != entries.size()) branch.damaged("its keys are out of order");
    std::ranges::fill(body.subspan(sizeof(tree::NodeHeader)), '\0');
    entries.write(0, entries.size(), body.data());
  }
}

}  // namespace wharf::ops
