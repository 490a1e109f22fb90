// Moves the pages of the tables and the catalogue from above the ceiling (tree/space.h) to below it.
//
// It finds them in short snapshots, and names each by a key that leads to it. A commit then descends by that key
// and moves whatever it meets up there. So a stale plan misses pages, for a later pass, and harms nothing.
#pragma once

#include "ops/meter.h"
#include "ops/omissions.h"
#include "tree/listed_trees.h"
#include "tree/node.h"
#include "txn/engine.h"

namespace wharf::ops {

class Mover {
 public:
  Mover(txn::Engine& engine, Lane& lane, Meter& meter, Omissions& omissions, PageId ceiling);

  // One pass, which ends early if the ceiling changes. Returns how many pages it moved.
  uint64_t run();
  // The pages of the longest value that lay on both sides of the ceiling. Its copy needs room for all of them.
  uint32_t straddling_pages() const { return straddling_pages_; }

 private:
  struct Stray {
    std::string key;
    bool value_too;
  };

  // The part of a tree that one snapshot looks at.
  struct Stretch {
    std::string begin;
    std::optional<std::string> end;  // none at the end of the tree
    bool has_large_values = false;
    uint32_t nodes_read = 0;
    std::vector<std::vector<Stray>> batches{{}};  // each is for one commit
    uint32_t pages_in_last_batch = 0;
    std::vector<std::string> long_values;  // their keys

    void add(Stray stray, uint32_t pages);
  };

  Stretch survey(const std::string& begin);
  void visit(const tree::Node& node, const std::string& lower_bound, Stretch& stretch);
  void visit_values(const tree::Node& leaf, Stretch& stretch);
  uint32_t pages_above(PageReader& pages, const tree::Value& value) const;
  void move_batch(const std::vector<Stray>& strays);
  uint64_t move(PageEditor& pages, const Stray& stray) const;
  void move_long_value(const std::string& key);
  void count(uint64_t pages);

  txn::Engine& engine_;
  Lane& lane_;
  txn::Chunker chunker_;
  Meter& meter_;
  Omissions& omissions_;
  PageId ceiling_;
  tree::ListedTree tree_;
  uint32_t straddling_pages_ = 0;
  uint64_t moved_ = 0;
  bool stopped_ = false;
};

}  // namespace wharf::ops
