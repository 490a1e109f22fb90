// How a snapshot is made known to checkpoints, and how they find all that are open.
//
// Its position is stored in the slot. A reader can instead hold a byte lock on the main file, whose place spells out its
// slot and position. That ends with its process, as a slot does, and the kernel orders taking it and looking for it, as
// the processor orders a store and a load. It spares the reader any store to the shared memory. It is off, but in the
// simulator, because it costs system calls. It is for readers who may not write that memory (journal/real-memory.md).
//
// A lock costs system calls. So a lane that reads without a break keeps it between snapshots, and needs another
// only after a flush. A thread lets it go once the lane has been idle for a moment.
#pragma once

#include <optional>
#include <vector>

#include "shared/region.h"
#include "shared/worker.h"

namespace wharf {

class SnapshotNotice;

// One handle's. Thread-safe.
class SnapshotLocks {
 public:
  // `main` is null if it cannot be locked.
  explicit SnapshotLocks(const platform::File* main) : main_(main) {}

 private:
  friend class SnapshotNotice;
  std::optional<platform::Nanos> unlock_idle();

  const platform::File* main_;
  platform::Mutex mutex_;                 // for the next. It is taken before a notice's own
  std::vector<SnapshotNotice*> notices_;  // that use locks
  Worker unlocker_{main_ != nullptr ? main_->errors() : ErrorLog::none(), "lock.snapshot",
                   [this] { return unlock_idle(); }};
};

// For one thread at a time.
class SnapshotNotice {
 public:
  SnapshotNotice(const OwnSlot& slot, SnapshotLocks& locks);
  SnapshotNotice(const SnapshotNotice&) = delete;
  SnapshotNotice& operator=(const SnapshotNotice&) = delete;
  ~SnapshotNotice();

  // In place of any earlier one. Only a `reader` is spared the store.
  void post(LogPosition position, bool reader);
  void withdraw() noexcept;

 private:
  friend class SnapshotLocks;
  bool try_lock(LogPosition position, platform::Nanos now);
  bool try_unlock() noexcept;
  bool unlock_if_idle();  // false if it has been used lately

  const OwnSlot& slot_;
  SnapshotLocks* locks_;  // null if it always stores
  bool stored_ = false;
  platform::Mutex mutex_;  // for the rest
  // What the lock says. It is last_position while that is not known: the slot's last owner may have failed to
  // unlock.
  LogPosition locked_ = last_position;
  bool in_use_ = false;
  platform::Nanos posted_at_ = 0;
  uint64_t quick_posts_ = 0;  // in a row
};

struct OpenSnapshot {
  LogPosition position;
  uint32_t slot;
  platform::Nanos age;  // for reports
};

// Those of live handles, from `begin` up to `end`. It finds each that was posted before the call and is not
// withdrawn during it. `onlooker` is a description of the main file that holds no lock.
std::vector<OpenSnapshot> find_snapshots(const Region& region, const platform::File& onlooker,
                                         LogPosition begin = no_position, LogPosition end = last_position);

}  // namespace wharf
