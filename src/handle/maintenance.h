// Looks after the files while nobody commits. Once a second, on the thread of handle/rota.h, a handle:
//
//   passes on the main file's rights              or a user who was shut out could go on reading the log
//   mends the door                                attach/handover.h
//   gives back idle staging buffers               or each large commit would keep its memory
//   gives back checksum sets that nobody uses            read/sector_checksums.h
//   puts a large index in huge pages              shared/region.cpp
//   keeps the times of a file in use fresh        or a cleaner of old files would delete it
//   flushes a commit that nobody is flushing      or a dead process's would take effect at any later time
//   notes how far the log has got                 or a log that had lost its last commits would pass for whole
//   copies a log that has been deleted            files/log_copy.h
//
// Any number of handles may do all this at once, and any step may be late. In a crowd only those do who hold one of a few
// posts. The others *rest*, and wake seldom, for the chores that only they can do. Each round of a post's holder puts off the
// door's alarm (platform/door.h), so if all those stop, it wakes the others to take over. One with no alarm wakes by itself
// at the moment when it would ring.
//
// The thread that answers the door must not be the last of its process, so it runs only while this one does.
#pragma once

#include "attach/parking.h"
#include "files/log_copy.h"
#include "files/marks.h"
#include "handle/death_watch.h"
#include "handle/rota.h"

namespace wharf {

// Thread-safe.
class Maintenance {
 public:
  Maintenance(const Log& log, const FileSet& files, Marks& marks, Handover& handover, Parking& parking);
  Maintenance(const Maintenance&) = delete;
  Maintenance& operator=(const Maintenance&) = delete;
  ~Maintenance() { stop(); }

  // As a handle opens, since others may leave their commits to it while it is idle.
  void start(Atomic<uint32_t>& liveness_futex);
  void before_transaction();
  void stop() noexcept;  // for good

 private:
  void call_thread() noexcept;
  platform::Nanos round(bool was_called);
  platform::Nanos rest();
  platform::Nanos until_posts_are_free() const;
  bool lingers(bool program_has_threads);
  platform::Nanos until_free(uint64_t post) const;
  bool try_hold_post();
  void do_own_chores();
  void follow_rights();
  void give_back_buffers();
  void give_back_checksum_sets();
  bool tend();
  bool flush_what_is_left();
  bool save_the_log(const FileHeader& header);

  const Log& log_;
  const Region& region_;
  const FileSet& files_;
  Marks& marks_;
  Handover& handover_;
  Parking& parking_;
  Atomic<uint32_t>* liveness_futex_ = nullptr;
  platform::Nanos period_;
  std::shared_ptr<Rota> rota_;  // from the start to the stop
  std::shared_ptr<Rota::Duty> duty_;
  Counter next_nudge_{};
  const std::function<void()> on_alarm_ = [this] { rota_->call(*duty_); };
  // The thread's own.
  bool awaits_alarm_ = false;  // it has set the alarm, and has not heard it since
  bool owns_log_ = false;
  Atomic<uint64_t>* post_ = nullptr;
  uint64_t posted_at_ = 0;
  uint32_t wakings_seen_ = region_->handles.maintenance_wakings.load();
  platform::FileTime main_changed_at_ = 0;
  uint64_t rights_of_statuses_ = 0;  // a digest of the main file's, when the archives' statuses last got them
  LogPosition head_seen_{};
  LogPosition durable_seen_{};
  LogPosition idle_below_{}, buffers_given_below_{};
  platform::Nanos checksum_sets_seen_at_ = 0;
  uint64_t checksum_uses_seen_ = 0;
  bool owes_sync_ = false;
  LogCopy log_copy_{files_};
};

}  // namespace wharf
