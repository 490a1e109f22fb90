// Moves the pages of the tables and the catalogue from above the ceiling (tree/space.h) to below it.
//
// It finds them in a snapshot, and names each by a key that leads to it. A commit then descends by that key
// and moves whatever it meets up there. So a stale plan misses pages, for a later pass, and harms nothing.
#pragma once

#include "ops/meter.h"
#include "tree/listed_trees.h"
#include "tree/node.h"
#include "txn/engine.h"

namespace wharf::ops {

class Mover {
 public:
  Mover(txn::Engine& engine, Lane& lane, Meter& meter, PageId ceiling);

  // One pass, which ends early if the ceiling changes. Returns how many pages it moved.
  uint64_t run();

 private:
  struct Stray {
    std::string key;
    bool value_too;
  };

  void visit(const tree::Node& node, const std::string& lower_bound, bool has_large_values);
  void visit_values(const tree::Node& leaf);
  bool is_high(PageReader& pages, const tree::Value& value) const;
  void add(Stray stray, uint32_t pages);
  void flush();
  uint64_t move(PageEditor& pages, const Stray& stray) const;
  void move_long_value(const std::string& key, const tree::Value& value);
  void count(uint64_t pages);

  txn::Engine& engine_;
  Lane& lane_;
  Pager::LanePtr snapshot_;
  txn::Chunker chunker_;
  Meter& meter_;
  PageId ceiling_;
  tree::ListedTree tree_;
  std::vector<Stray> strays_;
  uint32_t stray_pages_ = 0;
  uint64_t moved_ = 0;
  bool stopped_ = false;
};

}  // namespace wharf::ops
