// Looks after the files while nobody commits. Once a second a handle's thread:
//
//   passes on the main file's rights              or a user who was shut out could go on reading the log
//   mends the door                                attach/handover.h
//   gives back idle staging buffers               or each large commit would keep its memory
//   puts a large index in huge pages              shared/region.cpp
//   keeps the times of a file in use fresh        or a cleaner of old files would delete it
//   flushes a commit that nobody is flushing      or a dead process's would take effect at any later time
//   notes how far the log has got                 or a log that had lost its last commits would pass for whole
//   copies a log that has been deleted            files/log_copy.h
//
// Any number of handles may do all this at once, and any step may be late.
//
// The thread that answers the door must not be the last of its process, so it runs only while this one does.
#pragma once

#include "attach/parking.h"
#include "files/log_copy.h"
#include "files/marks.h"
#include "pager/death_watch.h"
#include "shared/worker.h"

namespace wharf {

// Thread-safe.
class Tender {
 public:
  Tender(const Log& log, const FileSet& files, Marks& marks, Handover& handover, Parking& parking);

  // As a handle opens, since others may leave their commits to it while it is idle.
  void start() noexcept;
  void tie_to(DeathWatch& watch) { worker_.tie_to(*(lifeline_ = &watch.take_seat())); }  // before that
  void before_transaction();
  void stop() noexcept { worker_.stop(); }  // for good

 private:
  std::optional<platform::Nanos> step();
  bool tend();
  bool flush_what_is_left();
  bool save_the_log(const FileHeader& header);

  const Log& log_;
  const Region& region_;
  const FileSet& files_;
  Marks& marks_;
  Handover& handover_;
  Parking& parking_;
  Atomic<uint32_t>* lifeline_ = nullptr;
  platform::Nanos period_;
  Counter next_nudge_{};
  // The thread's own.
  platform::Nanos next_round_ = platform::now() + period_;
  LogPosition head_seen_{};
  LogPosition durable_seen_{};
  LogPosition idle_below_{};
  bool owes_sync_ = false;
  LogCopy log_copy_{files_};
  Worker worker_{[this] { return step(); }};
};

}  // namespace wharf
