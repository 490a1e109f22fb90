// What archivers have seen of their hosts' clocks. Within one boot, the uptime shows each step of the date, and its size.
// docs/internals/archive-format.md has the rules.
#pragma once

#include <chrono>

#include "archive/objects.h"

namespace wharf::archive {

// This host's, with no commit.
ClockName read_clock();

// Keeps one archiver's readings in the archive.
class ClockNotes {
 public:
  explicit ClockNotes(Store& store) : store_(store) {}

  // It stores the first reading, one each hour, those on both sides of a step or a change of role, and any on which the caller `insists`.
  void note(const ClockName& reading, bool insists);
  void forget() { before_.reset(); }  // since the place may have been emptied

 private:
  Store& store_;
  std::optional<ClockName> before_;
  uint64_t stored_at_ = 0;  // by the uptime
};

// A time such that all that is dated before it is really `age` old, though this clock or a writer's was seen to leap forward.
RecordTime time_surely_ago(Store& store, std::chrono::milliseconds age, const ClockName& now = read_clock());

// By the dates, `commit` is the last before `time`. True if a step of a writer's clock puts that in doubt.
bool is_in_doubt(Store& store, RecordTime time, CommitNumber commit, RecordTime commits_time);

}  // namespace wharf::archive
