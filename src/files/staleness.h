// Notices that an earlier copy of "-shm" has been written over the live one. Such a copy has the right salt, and would
// serve old rows and put new records on top of acknowledged ones.
//
// Durable never goes back, so a handle remembers the highest that it has seen. A copy from after that is found by asking
// the files: the log goes on past its head, or the main file's note lies past its durable position. That leaves a
// copy which lacks only the end of a flush. It is the very state that a paused flusher leaves, and is flushed like that.
#pragma once

#include "files/file_set.h"
#include "log/log.h"

namespace wharf {

// Thread-safe. A check that fails ends the session, as those of shared/region.h do.
class StalenessCheck {
 public:
  StalenessCheck(const Log& log, const FileSet& files) : log_(log), region_(log.region()), files_(files) {}

  void check_exactly();
  // The same in two system calls at most, as a rule. It misses a copy if its one look at a file fails.
  void check_quickly();
  void note_durable(LogPosition position) { durable_seen_.raise(position); }

 private:
  void require_durable(LogPosition position) const;
  bool may_have_record_at(LogPosition position) const;

  const Log& log_;
  const Region& region_;
  const FileSet& files_;
  Atomic<LogPosition> durable_seen_{};
};

}  // namespace wharf
