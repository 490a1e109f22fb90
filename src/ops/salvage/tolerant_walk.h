// Walks trees around their damage. No page is used more than twice, so a walk ends whatever the pages say.
//
// A stale page may name pages that are another's by now. So what it takes can be taken once more, by a sound page.
#pragma once

#include "ops/meter.h"
#include "tree/node.h"
#include "tree/space.h"

namespace wharf::ops {

// A node that could not be used, or one that was used but may be out of date.
struct Gap {
  PageId page;
  uint32_t level;  // tree::depth_max for a root, whose level is unknown
  Range keys;
  bool stale = false;
};

// A sound node that no walk has reached.
struct Orphan {
  PageId page;
  uint32_t level;
  std::string first_key;
  std::string last_key;

  bool fits(const Gap& gap) const {
    return !gap.stale && level < gap.level && first_key >= gap.keys.begin &&
           (!gap.keys.end || last_key < *gap.keys.end);
  }
};

struct Orphans {
  std::vector<Orphan> nodes;  // those that no other has as a child, or as part of a value
  // Some pages are of values whose rows are lost. Those hold a user's bytes, so some may have passed for nodes.
  bool may_be_values = false;
};

class TolerantWalk {
 public:
  using VisitRow = std::function<void(const PageRef& leaf, const std::string& key, const tree::Value& value)>;

  // `stale_reads` rises whenever `pages` gives one that may be out of date.
  TolerantWalk(PageReader& pages, PageId page_limit, const uint64_t& stale_reads, Meter& meter)
      : pages_(pages),
        stale_reads_(stale_reads),
        meter_(meter),
        taken_(page_limit),
        owned_(page_limit),
        unused_(page_limit) {}

  // Visits the rows in ascending order, and returns what it had to leave out or could not trust.
  // If a stale page named `root`, that may be another tree's by now, and so all of it counts as stale.
  std::vector<Gap> walk(PageId root, const Range& keys, const VisitRow& visit, bool named_by_stale = false);
  // Nullopt if it is damaged. Good until the next call.
  std::optional<Bytes> read_value(const tree::Value& value);

  // During a visit: whether the leaf, or a node above it, may be of another time than the pages that it names.
  bool is_below_stale() const { return stale_above_; }
  bool is_taken(PageId id) const { return id >= taken_.size() || taken_[id]; }
  void mark_unused(tree::Run run);
  Orphans find_orphans();

 private:
  struct SoundNode : tree::HeldNode {
    std::vector<std::string> keys;
  };

  // An orphan, and the pages that it leads to.
  struct Claimant {
    std::optional<Orphan> orphan;  // none if it has no keys
    PageId page;
    std::vector<PageId> children;
    std::vector<tree::Run> values;
  };

  Claimant claims_of(PageId id, const SoundNode& sound);
  std::vector<bool> value_pages_of(std::span<const Claimant> claimants,
                                   const std::vector<bool>& except) const;
  void for_each_run(const tree::Value& value, const std::function<void(tree::Run)>& visit);
  std::optional<SoundNode> read_sound(PageId id, const Range& keys);
  void walk_node(Gap place, const VisitRow& visit, std::vector<Gap>& gaps);

  PageReader& pages_;
  const uint64_t& stale_reads_;
  Meter& meter_;
  std::vector<bool> taken_;
  std::vector<bool> owned_;  // those of them that a sound page named
  std::vector<bool> unused_;
  std::string value_;
  bool stale_above_ = false;
};

// Runs `action`, and says whether it met no damage.
bool undamaged(const auto& action) {
  return !caught(action, Errc::corrupt);
}

}  // namespace wharf::ops
