// The shared state that says which commits are in the database. See shared/layout.h.
#pragma once

#include "shared/state/words.h"
#include "wharf/limits.h"

namespace wharf {

// history/history.h. Only the first opener writes these, before anyone can join. But a relay draws a new tag for each
// reign, and anyone does at a sign of a rollback.
struct alignas(128) HistoryState {
  Atomic<uint64_t> epoch;        // the tag of the next commit
  Atomic<uint64_t> first_epoch;  // the tag of commit 0
  AtomicLogPoint inherited;      // where the last epoch before this session ends
  // The end of the log as the session found it. An onlooker's is earlier if a disk that has turned read-only cannot say
  // whether it has the last records.
  AtomicLogPoint certain;
  AtomicPair<CommitNumber>
      shown;  // an onlooker's own: the last commit that it has shown, and its tag (handle/history_guard.h)

  // commit/rollback_watch.h. Anyone writes these, after any new tag that they call for.
  Atomic<uint32_t> was_renewed;  // set before the tag changes, and never cleared
  Atomic<uint64_t> clock_setting;
  Atomic<uint64_t> reseeds, device_events;  // platform/vm_generation.h, as of the last look
  Atomic<uint64_t> looked_at, reseeded_at;  // by the uptime

  // commit/nonce_source.h.
  Atomic<uint32_t> may_draw_nonces;  // a relay sets it once no host runs release 0.8
};

// The last tokens that a cluster's host has given to backups (history/backup_tokens.h). A backup takes a place, then stores.
struct alignas(128) BackupTokens {
  Atomic<uint64_t> taken;
  std::array<Atomic<uint64_t>, 255> tokens;
};

// handle/death_watch.h.
struct alignas(128) CommitterState {
  Atomic<LogPosition> abandoned;  // anyone raises it, before freeing the seat of a handle that is gone
  Atomic<uint32_t> seats_used;    // raised before a handle that may write takes a seat
  // 0 if free. Otherwise the low half of a handle's incarnation, above the word of its liveness futex.
  std::array<Atomic<uint64_t>, limits::slots_max> seats;
  // By the low bits of an incarnation: the seat that it may have. Region::alive spares a system call by it.
  std::array<Atomic<uint32_t>, limits::slots_max> seat_hints;
  Atomic<uint64_t> looked_in;  // the period in which a snapshot last freed seats
  Counter next_to_look_at;
};

}  // namespace wharf
