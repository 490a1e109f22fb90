// Notices that an earlier copy of "-shm" has been written over the live one. Such a copy has the right salt, and would
// serve old rows and put new records on top of acknowledged ones.
//
// Durable never goes back, so a handle remembers the highest that it has seen. A copy from after that is found by asking
// the files: the log goes on past its head, or the main file's note lies past its durable position.
#pragma once

#include "files/file_set.h"
#include "log/log.h"

namespace wharf {

// Thread-safe. A check that fails ends the session, as those of shared/region.h do.
class StalenessCheck {
 public:
  StalenessCheck(const Log& log, const FileSet& files) : log_(log), region_(log.region()), files_(files) {}

  void check_exactly();  // reads both files
  // Seldom does, so it misses a copy that was both made and put back since this handle last did, if that was recently.
  void check_quickly(platform::Nanos now);
  void note_durable(LogPosition position) { durable_seen_.raise(position); }

 private:
  void require_durable(LogPosition position) const;
  bool may_have_record_at(LogPosition position) const;

  const Log& log_;
  const Region& region_;
  const FileSet& files_;
  Atomic<LogPosition> durable_seen_{};
  Counter checked_at_{};
};

}  // namespace wharf
