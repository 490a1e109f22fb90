// Clears what the file keeps of erased and replaced rows, by small commits that change no table's contents.
//
// As in mover.h, work is found in a snapshot, and each commit proves for itself that a page is still what it
// was taken for: a node by descending to it, and a free page by finding it in the free list. The snapshots
// are short, since a long one would have to retain a version of nearly every page.
#pragma once

#include <vector>

#include "ops/meter.h"
#include "ops/omissions.h"
#include "tree/listed_trees.h"
#include "tree/node.h"
#include "txn/large/chunks.h"

namespace wharf::ops {

// It leaves the lane with no snapshot, unless it throws.
class Scrubber {
 public:
  Scrubber(Handle& handle, Lane& lane, Meter& meter, Omissions& omissions)
      : handle_(handle), lane_(lane), chunker_(handle), meter_(meter), omissions_(omissions) {}

  // Clears the nodes of the tables and the catalogue, and replaces the separators that erased keys have left.
  void scrub_trees();
  // Fills the free pages with zeros. Those that a hidden tree has borrowed or reserved, unless it is `own_hidden`,
  // may hold erased rows too, and are left pending.
  void scrub_free_pages(uint64_t own_hidden);
  bool has_pending_pages() const { return !pending_pages_.empty(); }
  // Goes on with those: each is done once it has been filled by its borrower, or given back and cleared.
  void scrub_pending_pages();

 private:
  enum class Leaves { all, pending };

  // The part of a tree that one snapshot looks at.
  struct Stretch {
    Leaves leaves;
    std::string begin;
    std::optional<std::string> end;  // none at the end of the tree
    std::vector<std::string> keys;   // each leads through a node that needs work
    uint32_t nodes_read = 0;
  };

  std::vector<bool> current_nodes(uint32_t level_min);
  void note_lost_blocks();
  void finish_pending();
  void sweep(Leaves leaves);
  void survey(const tree::Node& node, const std::string& lower_bound, Stretch& stretch);
  void scrub_paths(const tree::ListedTree& listed, std::span<const std::string> keys);
  bool sweep_pending_pages();  // false if others took some of the free ones first
  void zero_if_free(const std::vector<PageId>& sorted_ids);
  bool is_pending(PageId id) const { return id < pending_.size() && pending_[id]; }
  void cross_off(PageId id);

  Handle& handle_;
  Lane& lane_;
  txn::Chunker chunker_;
  Meter& meter_;
  Omissions& omissions_;
  std::vector<bool> pending_;             // by page: the nodes that are not yet known to be clear
  std::vector<tree::Run> pending_pages_;  // in file order
};

}  // namespace wharf::ops
