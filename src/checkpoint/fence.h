// The right to change the main file. Only whoever raised the fence last may start a write or order a root.
//
// The turn says who should raise it, and is only a hint. The fence is what safety rests on: a holder that was
// displaced may wake at any time, but finds out before its next write or its reset. It then has nothing to
// undo.
#pragma once

#include "files/file_set.h"
#include "log/log.h"

namespace wharf {

class Fence {
 public:
  Fence(const Log& log, const FileSet& files, const OwnSlot& slot);

  // Takes the turn if it is free, or its holder has been silent for `patience`, and then raises the fence.
  // False also while a compaction is about to truncate the file.
  [[nodiscard]] bool try_take(platform::Nanos patience);
  platform::Nanos wait_left(platform::Nanos patience);
  void release() noexcept;

  // Shows progress. False if the turn is not ours, or no longer.
  bool renew();
  void renew_for_long_step();  // such as a sync, which is no pause
  void note_published();

  // Throws Overtaken if another has raised it since.
  void check();

 private:
  bool holder_is_dead() const;  // as last seen
  void note_displaced() noexcept;

  const Region& region_;
  const FileSet& files_;
  Lease turn_;
  bool must_wait_ = false;  // at our last try, for a truncate or for another who is taking over
  uint64_t number_ = 0;
  uint64_t serial_ = 0;         // of the root that we build on
  uint32_t doublings_ = 0;      // of patience, that we ask for
  bool was_displaced_ = false;  // since our last root
};

}  // namespace wharf
