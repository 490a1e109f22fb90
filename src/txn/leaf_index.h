// From leaves to the reads that they served, so that validating many reads costs one look at each leaf.
#pragma once

#include <span>
#include <vector>

#include "base/page.h"

namespace wharf::txn {

// Reads are named by number. It may name a read that no longer uses the leaf.
class LeafIndex {
 public:
  void add(PageId leaf, uint32_t read) {
    if (leaves_.empty() || leaves_.back() != leaf) {
      leaves_.push_back(leaf);
      starts_.push_back(reads_.size());
    }
    reads_.push_back(read);
  }

  // Each once, and leaf by leaf, so that whoever checks them loads each page once.
  template <class Test>
  std::vector<uint32_t> reads_of_leaves(size_t read_count, Test wanted) const {
    std::vector<uint32_t> found;
    std::vector<bool> taken(read_count);
    for (size_t i = 0; i < leaves_.size(); ++i) {
      if (!wanted(leaves_[i])) continue;
      const size_t end = i + 1 < starts_.size() ? starts_[i + 1] : reads_.size();
      for (const uint32_t read : std::span(reads_).subspan(starts_[i], end - starts_[i])) {
        if (!taken[read]) found.push_back(read);
        taken[read] = true;
      }
    }
    return found;
  }

 private:
  std::vector<PageId> leaves_;
  std::vector<size_t> starts_;  // of each leaf's stretch of reads_
  std::vector<uint32_t> reads_;
};

}  // namespace wharf::txn
