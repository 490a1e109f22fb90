// The shared state of src/checkpoint. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// checkpoint/room.h. Each only grows, but for a compaction. A death between two of them leaves too much asked
// for, or costs a second call.
struct RoomState {
  Atomic<uint32_t> pages_wanted;   // above every page that a commit has set out to create
  Atomic<uint32_t> groups_wanted;  // at least as many as then have pages
  Atomic<uint32_t> pages_covered;  // those two, once room was allocated for them
  Atomic<uint32_t> groups_covered;
  Atomic<uint32_t> end;             // above every block that a checkpoint step has set out to take
  Atomic<uint32_t> full_images;     // of a durable root
  Atomic<uint32_t> images_dropped;  // at least as many as that and the groups count though they are gone
  Atomic<uint64_t> blocks_allocated;
  // Hints.
  Counter blocks_at_start;  // what the file had and needed when the session began
  Counter growth_wanted;
  Counter headroom_is_lent;
  Counter reserve_lent;    // the blocks that went with headroom that was too small
  Counter growth_is_slow;  // the sync after the last allocation was
};

// checkpoint/.
struct SweepState {
  Atomic<uint64_t> fence;       // raised by whoever takes the checkpoint turn; see checkpoint/fence.h
  Atomic<LogPosition> awaited;  // someone wants the horizon there. If it dies, one sweep hurries for nothing
  // From holders who were displaced: the serial of the root that they built on times 8, plus the doublings of patience
  // to ask for until there is another.
  Atomic<uint64_t> setbacks;
  Atomic<uint64_t> queued_in;  // a hint: the last period of the clock in which someone set out to take over
  Atomic<uint64_t> thread_started_in;  // likewise, in which a committer started a thread for a sweep
  Counter window_max;  // a hint: lowered by whoever finds the disk full, and raised by sweeps. 0 for none
  // Hints, from the holder of the fence.
  Counter swept;
  Counter kept_bytes;
};

// commit/ticket_queue.h. All are hints, which any committer raises or rings.
struct alignas(128) TicketQueueState {
  struct Seat {
    Atomic<uint64_t> counted_below;  // past the last of its tickets that has been counted
    BellState bell;
  };

  Seat& seat_of(uint64_t ticket) { return seats[ticket % seats.size()]; }

  Atomic<uint64_t> tickets, counted;
  Atomic<uint32_t> wakings;
  AtomicPair<> sighted;            // one more than `counted`, and the date at which a waiter first saw that
  Atomic<uint32_t> other_wakings;  // of those who wait for zeros or checkpoints, at that moment
  alignas(128) std::array<Seat, 4096> seats;
};

// commit/admission.h.
struct AdmissionState {
  TicketQueueState single, for_stints;
};

// checkpoint/.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): every commit reads the last field
struct alignas(128) CheckpointState {
  AtomicPair<> turn_sighted;
  AtomicPair<> turn_taker;  // a hint: the turn's word as it was last taken, and its taker's incarnation
  LeaseWord turn;
  SweepState sweep;
  RoomState room;
  Counter purge_mark;  // a hint, from the holder of the fence; see checkpoint/retention.h
  // Likewise these. The first is a count of its changes, and the blocks that are doubtful; see checkpoint/doubtful_blocks.h. A
  // compaction sets it, and anyone clears it.
  AtomicPair<> doubt;
  Counter shortening_wanted;  // a hint, from a compaction to the last closer
  Counter
      unplaced_bytes;  // a hint: what placers have left to the log since the last sweep, for want of another
  Counter placer_waits;       // a hint, from one placer to the next; see checkpoint/placer.h
  Atomic<uint64_t> features;  // each new root takes these on; see Handle::require_features
  void require(uint64_t flags) {
    for (uint64_t old; ((old = features.load()) & flags) != flags;)
      features.compare_exchange(old, old | flags);
  }
  // A hint, which any committer raises; see checkpoint/deputy.h.
  alignas(128) AtomicLogPoint deputy_looked;
};
static_assert(sizeof(CheckpointState) == 384);

}  // namespace wharf
