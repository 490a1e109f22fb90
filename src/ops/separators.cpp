#include "ops/separators.h"

#include <optional>

#include "base/hooks.h"
#include "tree/entries.h"
#include "tree/path.h"
#include "tree/run.h"

namespace wharf::ops {
namespace {

using tree::Direction;

// No new separator is longer than the old one, or lacks the branch's prefix. So they all fit.
class Separators {
 public:
  Separators(PageReader& pages, const tree::Node& branch) : pages_(pages), branch_(branch) {}

  LogPosition newest() const { return newest_; }

  std::string for_key(uint32_t index) {
    std::string old = branch_.key(index);
    std::optional<std::string> above = edge_key(index + 1, Direction::forward);
    if (!above || above->starts_with(old)) return old;
    const size_t shared = std::ranges::mismatch(*above, old).in1 - above->begin();
    if (shared >= branch_.prefix().size() || branch_.count() == 1) return above->substr(0, shared + 1);

    reached("backup.separator_from_below");
    const std::optional<std::string> below = edge_key(index, Direction::backward);
    if (!below) return old;
    const size_t last = below->find_first_not_of('\xFF', branch_.prefix().size());
    if (last == std::string::npos) return *below + '\0';
    return below->substr(0, last) + static_cast<char>((*below)[last] + 1);
  }

 private:
  // The key at which a walk of that child starts. Only a tree that is being freed can have none.
  std::optional<std::string> edge_key(uint32_t child, Direction direction) {
    const bool first = direction == Direction::forward;
    tree::HeldNode held = tree::read_child(pages_, branch_, child);
    for (;; held.read_child(pages_, held.node, first ? 0 : held.node.count())) {
      newest_ = std::max(newest_, held.page.stamp());
      if (held.node.is_leaf()) break;
    }
    if (held.node.count() == 0) return std::nullopt;
    return held.node.key(first ? 0 : held.node.count() - 1);
  }

  PageReader& pages_;
  const tree::Node& branch_;
  LogPosition newest_{};
};

}  // namespace

LogPosition replace_stale_separators(PageReader& pages, const tree::Node& branch, MutableBytes body) {
  tree::Run ahead{branch.child(0), 1};
  for (uint32_t index = 1; index <= branch.count(); ++index, ++ahead.count) {
    if (branch.child(index) == ahead.end()) continue;
    pages.prefetch(ahead.first, ahead.count);
    ahead = {branch.child(index), 0};
  }
  pages.prefetch(ahead.first, ahead.count);

  Separators separators(pages, branch);
  const auto scratch = std::make_unique_for_overwrite<Scratch>();
  tree::Entries entries(pages.body_bytes(), branch.level(), *scratch);
  entries.insert(0, {}, tree::Payload(branch.child(0)));
  bool changed = false;
  for (uint32_t index = 0; index < branch.count(); ++index) {
    const std::string key = separators.for_key(index);
    changed = changed || branch.compare(index, key) != 0;
    entries.insert(index + 1, key, tree::Payload(branch.child(index + 1)));
  }
  if (changed) {
    reached("backup.replaced_separators");
    if (entries.reach_forward(0) != entries.size()) branch.damaged("its keys are out of order");
    std::ranges::fill(body.subspan(sizeof(tree::NodeHeader)), '\0');
    entries.write(0, entries.size(), body.data());
  }
  return separators.newest();
}

}  // namespace wharf::ops
