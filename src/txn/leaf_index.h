// From leaves to the reads that they served, so that validating many reads costs one look at each leaf.
#pragma once

#include <algorithm>
#include <vector>

#include "pager/pager.h"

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

  // In order, and each once.
  std::vector<uint32_t> reads_of_changed_leaves(const Lane& lane, Position snapshot) const {
    std::vector<uint32_t> found;
    for (size_t i = 0; i < leaves_.size(); ++i) {
      if (lane.unchanged_since(leaves_[i], snapshot)) continue;
      const size_t end = i + 1 < starts_.size() ? starts_[i + 1] : reads_.size();
      found.insert(found.end(), reads_.data() + starts_[i], reads_.data() + end);
    }
    std::ranges::sort(found);
    found.erase(std::unique(found.begin(), found.end()), found.end());
    return found;
  }

 private:
  std::vector<PageId> leaves_;
  std::vector<size_t> starts_;  // of each leaf's stretch of reads_
  std::vector<uint32_t> reads_;
};

}  // namespace wharf::txn
