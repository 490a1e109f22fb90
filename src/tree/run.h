// Runs of consecutive pages, and the pages that have fixed numbers.
#pragma once

#include <algorithm>
#include <vector>

#include "base/page.h"

namespace wharf::tree {

inline constexpr PageId root_page = first_user_page;
inline constexpr PageId space_page = root_page + 1;  // written by the first allocation
inline constexpr PageId first_allocated_page = space_page + 1;

struct Run {
  PageId first = 0;
  uint32_t count = 0;

  uint64_t end() const { return uint64_t{first} + count; }
  bool operator==(const Run&) const = default;
};

inline bool contains(const std::vector<Run>& runs, PageId id) {
  return std::ranges::any_of(runs, [id](Run run) { return run.first <= id && id < run.end(); });
}

// The same for runs that are in order.
inline bool is_among(const std::vector<Run>& runs, PageId id) {
  const auto next = std::ranges::upper_bound(runs, id, {}, &Run::first);
  return next != runs.begin() && id < std::prev(next)->end();
}

inline bool is_within(Run run, uint64_t page_count) {
  return run.count != 0 && run.first >= first_allocated_page && run.end() <= page_count;
}

// Lengthens the last of `runs` if `run` follows it in the file.
inline void append_run(std::vector<Run>& runs, Run run) {
  if (!runs.empty() && runs.back().end() == run.first) {
    runs.back().count += run.count;
  } else {
    runs.push_back(run);
  }
}

}  // namespace wharf::tree
