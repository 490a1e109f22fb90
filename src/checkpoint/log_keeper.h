// The work that keeps the log short and the side files small: checkpoints, zero-filling segments, and
// giving space back. Any handle's background thread may do it, and so does a committer that finds the log
// full. Thread-safe.
#pragma once

#include "checkpoint/deputy.h"
#include "checkpoint/room.h"
#include "checkpoint/stint.h"
#include "checkpoint/sweeper.h"
#include "log/segment_filler.h"

namespace wharf {

class LogKeeper {
 public:
  LogKeeper(const Log& log, const FileSet& files, Marks& marks, platform::Nanos timeout);
  ~LogKeeper();

  // Call it after the file is marked in use, which gives the log its room.
  void before_commit(const Deadline& deadline);
  // Before each commit is ordered, so that a checkpoint will have room for its new pages. Errc::no_space.
  void allocate_for(std::span<const PageId> created, const HasGroupOf& has_group_of) const;
  void allocate_another_group() const { make_room_for_another_group(region_, files_); }
  bool try_take_from_reserve(std::span<const PageId> created, const HasGroupOf& has_group_of) const;
  void await_shortening(const Deadline& deadline) const;  // after that gave Errc::busy
  // After each commit. `watch` is the caller's own view of the checkpoint turn.
  void nudge_if_needed(Lease& watch) noexcept;
  bool works_for_all() const { return deputy_.may_work(); }
  // Before each commit, with the same `watch`. A handle's first works on a sweep that is late and that nobody is at, since its
  // writers may all be killed before their threads get anywhere. It gives no Error.
  void see_to_late_sweep(Lease& watch, const Deadline& deadline);

  // Returns once everything ordered so far is in the main file, but for a node's tail.
  void checkpoint(Deadline deadline);
  // Returns once a recovery would meet no damage that is known (log/damage.h). Errc::corrupt if that cannot be.
  void get_past_damage(const Deadline& deadline);
  bool can_make_room() const;  // false if only more confirmed commits could free a segment
  // Does one thing that frees log segments.
  void make_room(const Deadline& deadline);
  // The same in the background, for a commit that has no time left.
  void make_room_later() noexcept;
  // For a commit that got Errc::no_space: makes the log as short as it can be. False if it was already.
  bool free_disk_space(const Error& refusal, const Deadline& deadline);
  // Gives free segments, and some of the kept log, back to the file system. False if there were none.
  bool trim_all(const Deadline& deadline);

  // It takes one step of a checkpoint however late it is, so a short backlog needs no time allowed for it. On a node it
  // may stop short, at the confirmed position.
  void raise_horizon(LogPosition wanted, const Deadline& deadline);

  // For the last close of a node that keeps its log. It stores what is confirmed, and spares the next opener its replay.
  void checkpoint_confirmed(const Deadline& deadline);

  // Flushes the log, and returns its end unless a commit lies between `horizon` and there.
  std::optional<LogPoint> end_without_commits(LogPosition horizon, const Deadline& deadline);

  // Stops the background thread for good. A handle that has seen a sweep fall due makes one step of it, or
  // short-lived writers would never finish any.
  void stop(const Deadline& deadline);
  void keep_lead_of_zeros() const { filler_.keep_lead(); }

 private:
  struct Tools;
  Tools& tools();  // under mutex_
  std::optional<platform::Nanos> background_step();
  SweepSlice sweep_slice(Sweeper& sweeper, const Deadline& deadline);
  platform::Nanos time_to_stand_back(platform::Nanos now);
  LogPosition reachable(LogPosition wanted, const Deadline& deadline);
  void trim(Tools& tools, bool idle);
  bool force_reuse(const Deadline& deadline);
  void reuse_if_wanted(const Deadline& deadline);
  std::unique_lock<platform::Mutex> lock_unless(const std::function<bool()>& is_done,
                                                const Deadline& deadline);

  const Log& log_;
  const FileSet& files_;
  Marks& marks_;
  platform::Nanos timeout_;
  const Region& region_;
  platform::Mutex mutex_;
  std::unique_ptr<Tools> tools_;
  platform::Atomic<uint32_t> has_next_in_line_{};  // a thread that sleeps on mutex_ in lock_unless
  platform::Atomic<uint32_t> growing_{};
  platform::Atomic<uint32_t> saw_sweep_due_{};
  platform::Atomic<uint32_t> wants_reuse_{};
  platform::Atomic<uint32_t> has_committed_{};
  platform::Atomic<uint32_t> has_looked_for_late_sweep_{};
  bool was_refused_ = false;
  bool has_stopped_ = false;
  platform::Counter own_commits_{};  // since it took the turn
  uint64_t records_before_ = 0;      // that
  Deputy deputy_{log_};
  Stint stint_;
  std::optional<platform::Nanos> turn_free_since_;  // while it stands back
  platform::Nanos next_slice_ = 0;                  // of the sweep
  platform::Nanos next_trim_ = 0;
  SegmentFiller filler_;
  Worker worker_;
};

}  // namespace wharf
