// Ranges in which every row that a spilled transaction has written is known to be an erase. Those rows stay in its runs, so
// without this each erase of a range would walk all that earlier ones have left there.
//
// It may forget any range, which costs only one such walk.
#pragma once

#include <map>
#include <vector>

#include "txn/key_range.h"
#include "txn/write.h"

namespace wharf::txn {

class ClearedRanges {
 public:
  std::vector<Range> others_in(uint64_t table, const Range& range) const;
  // `rows` is how many the table has. Its memory stays in proportion to those, and so does the time between two such walks.
  void add(uint64_t table, Range range, Depth depth, uint64_t rows);
  // Call it before that row is put or added to.
  void take_out(uint64_t table, Bytes key) {
    if (!ends_.empty()) split_at(table, key);
  }
  void note_rollback(Depth to) noexcept {
    if (to <= depth_) ends_.clear();
  }

 private:
  using Ends = std::map<std::pair<uint64_t, std::string>, std::optional<std::string>>;

  // The range that holds the key, or else the next one, which may be another table's.
  Ends::const_iterator first_from(uint64_t table, Bytes key) const;
  void split_at(uint64_t table, Bytes key);

  Ends ends_;        // by table and beginning. They do not overlap
  Depth depth_ = 0;  // at which the last was added
  uint64_t count_max_ = 0;
};

}  // namespace wharf::txn
