#include "txn/cleared_ranges.h"

#include <algorithm>

namespace wharf::txn {
namespace {

constexpr uint64_t count_min = 1024;
constexpr uint64_t rows_per_range = 64;

}  // namespace

ClearedRanges::Ends::const_iterator ClearedRanges::first_from(uint64_t table, Bytes key) const {
  const auto next = ends_.upper_bound({table, std::string(key)});
  if (next == ends_.begin()) return next;
  const auto before = std::prev(next);
  return before->first.first == table && (!before->second || key < *before->second) ? before : next;
}

std::vector<Range> ClearedRanges::others_in(uint64_t table, const Range& range) const {
  std::vector<Range> others;
  Range rest = range;
  for (auto known = first_from(table, range.begin);
       known != ends_.end() && known->first.first == table && view_of(range).ends_after(known->first.second);
       ++known) {
    if (rest.begin < known->first.second) others.push_back({rest.begin, known->first.second});
    if (!known->second) return others;
    rest.begin = *known->second;
  }
  if (!view_of(rest).empty()) others.push_back(std::move(rest));
  return others;
}

void ClearedRanges::add(uint64_t table, Range range, Depth depth, uint64_t rows) {
  depth_ = depth;
  count_max_ = std::max(count_max_, count_min + rows / rows_per_range);
  if (ends_.size() >= count_max_) ends_.clear();
  for (auto known = first_from(table, range.begin); known != ends_.end() && known->first.first == table &&
                                                    (!range.end || known->first.second <= *range.end);
       known = ends_.erase(known)) {
    range.begin = std::min(range.begin, known->first.second);
    if (range.end && (!known->second || *known->second > *range.end)) range.end = known->second;
  }
  ends_.emplace(std::pair(table, std::move(range.begin)), std::move(range.end));
}

// The range goes first, so that a failure only forgets more.
void ClearedRanges::split_at(uint64_t table, Bytes key) {
  const auto known = first_from(table, key);
  if (known == ends_.end() || known->first.first != table || key < known->first.second) return;
  if (ends_.size() >= count_max_) return ends_.clear();
  Ends::node_type whole = ends_.extract(known);
  if (std::string after = std::string(key) + '\0'; !whole.mapped() || after < *whole.mapped())
    ends_.emplace(std::pair(table, std::move(after)), whole.mapped());
  if (whole.key().second == key) return;
  whole.mapped() = key;
  ends_.insert(std::move(whole));
}

}  // namespace wharf::txn
