// Whether what a transaction read at its snapshot is still the same at a later position.
//
// A read is a function of its table's shape and of the leaves listed in it, because the tree changes a
// leaf whenever its rows or its range of keys change. So a read whose shape and leaves are unchanged
// holds. Any other is done again at both positions and compared, so sharing a page is no conflict.
//
// The page index tells which leaves may have changed. Pages share its buckets, so among many leaves even a
// few commits raise many false alarms, and comparing all their reads would cost as much however little the
// others did. So for a large read set, a leaf's stamps decide before its reads are compared.
#pragma once

#include <functional>
#include <unordered_map>

#include "txn/catalog.h"
#include "txn/read_set.h"

namespace wharf::txn {

enum class Verdict { holds, conflict, over_budget };

// Whether the tables and names that were read are the same there.
bool same_catalog(const ReadSet& reads, const View& after);

// Whether the index alone shows that every read holds at the end of the log.
bool untouched(const ReadSet& reads, const Lane& lane, LogPosition snapshot);

struct Validation {
  static constexpr uint64_t no_budget = UINT64_MAX;

  const Lane& lane;
  LogPosition snapshot;
  View before;
  View after;
  uint64_t budget = no_budget;  // of leaves to compare
  bool adopt = false;           // list the leaves of `after` in the reads, for it to become the snapshot
  std::vector<size_t>& changed_counters;  // gains the indices of such reads, which do not conflict
  std::function<void()> on_progress;      // called every few microseconds of a long run

  // `before.pages` is used only for reads of keys.
  Verdict run(ReadSet& reads);

  std::unordered_map<PageId, bool> same_stamps{};  // of the leaves looked at so far

 private:
  bool has_same_stamp(PageId leaf);
  bool spend(uint64_t leaves);
  bool reshaped(uint64_t table) const;
  Verdict check(ReadSet& reads, uint32_t index);
};

}  // namespace wharf::txn
