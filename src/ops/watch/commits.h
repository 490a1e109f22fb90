// Which pages the commits in the log have changed, for watches.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "log/log.h"

namespace wharf::ops {

struct Commit {
  LogPosition begin;
  LogPosition end;
  CommitNumber number;                   // a batch's record has its last member's
  std::optional<CommitNumber> previous;  // the last before this record, unless the reading began with it
  std::vector<PageId> pages;
};

// The commits between two positions, oldest first. It reads ever longer stretches of the log, so a caller that is far
// behind pays little for the first.
class Commits {
 public:
  Commits(const Log& log, LogPosition begin, LogPosition end);

  std::optional<Commit> next();  // nullopt at the end, or once the log no longer says
  bool is_lost() const { return is_lost_; }
  // Whether the first record begins at `begin`, or opens the generation that follows it. Call it before `next`.
  bool leads_on_from(LogPosition begin);

 private:
  void read_stretch();
  void unless_lost(const std::function<void()>& read);

  const Log& log_;
  std::deque<Span> unread_;
  std::deque<Commit> read_;
  std::optional<CommitNumber> last_number_;
  uint32_t stretch_bytes_ = 1024;
  bool is_lost_ = false;
};

// The same, read once for the many watches of one round, and only if one asks. Each then pays only for the commits that concern it.
class RecentCommits {
 public:
  RecentCommits(const Log& log, LogPosition begin, LogPosition end) : log_(log), begin_(begin), end_(end) {}

  // Whether it has every commit from there to its end. The first call brings that end nearer if there are very many.
  bool has_all_after(LogPosition position);
  LogPosition end() const { return end_; }
  // After that: the first commit between two positions that changes any of `pages`, which are in order. Null if there is none.
  const Commit* first_to_change(std::span<const PageId> pages, LogPosition from, LogPosition to) const;

 private:
  bool try_read();

  const Log& log_;
  LogPosition begin_;
  LogPosition end_;
  std::optional<bool> is_read_;
  std::vector<Commit> commits_;
  std::vector<std::pair<PageId, uint32_t>> changes_;  // in order, each with the index of its commit
};

}  // namespace wharf::ops
