// The *kept log*: segments that checkpoints have passed, and that a node leaves alone so that standbys can catch up from
// them. They cost no write, and do not count towards the log's cap. No recovery needs them, and their readers check
// every record, so giving one up takes only the raising of one word.
#pragma once

#include "shared/node.h"

namespace wharf {

class KeptSegments {
 public:
  explicit KeptSegments(const Region& region) : region_(region) {}

  // The segments of lower generations are free. It only grows.
  Generation free_below() const;
  uint32_t count() const;

  void before_taking(uint32_t segment) const;
  void give_up_needless() const;  // those that later commits have replaced
  // For a full disk. It gives up the older half, or all if they are few. False if there were none.
  bool give_up_some() const;

 private:
  std::vector<Generation> generations() const;    // in no order
  Generation first_within(uint64_t bytes) const;  // the oldest that a setting of so many bytes would keep

  const Region& region_;
};

}  // namespace wharf
