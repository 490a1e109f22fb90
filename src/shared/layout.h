// Everything that processes share, as laid out in the "-shm" file. It is never synced: the first opener
// builds it from the log.
//
// Each field changes in one atomic step, so a death or a pause between any two steps leaves nothing to
// repair. Positions only grow, and always
//
//   horizon <= target <= durable <= indexed <= head
#pragma once

#include <array>

#include "platform/atomic.h"
#include "shared/lease.h"
#include "shared/generation.h"
#include "wharf/limits.h"

namespace wharf {

using platform::Atomic;
using platform::AtomicPair;
using platform::Counter;
using platform::Pair;

using Incarnation = uint64_t;

inline constexpr uint64_t shared_magic = 0x6D68'7366'7261'6857;  // "Wharfshm"
inline constexpr uint32_t shared_layout_version = 2;
inline constexpr uint32_t lobby_places = 12;
inline constexpr uint32_t slice_count = 16;
inline constexpr uint32_t segments_max = 2048;
inline constexpr uint32_t extents_max = 65'536;

// The start of the file. The first opener writes it last of all, and nobody changes it.
struct SessionHeader {
  uint64_t magic;
  uint32_t layout_version;
  uint32_t session;  // random; the high half of every incarnation. 0 until the state is built
  uint64_t database_id;
  uint64_t log_file_identity;
  uint64_t shared_file_identity;  // a copy of this file looks as alive as the original
  uint64_t retained_file_identity;
  int64_t shared_file_born;  // with the next, shows that the same file is seen through another mount
  uint64_t through_overlay;
  uint64_t salt;                // seeds the checksums of this session's log records
  Generation first_generation;  // above every generation that the log file held at recovery
  Position floor;               // the main file was whole up to here when this run of the log began
  uint32_t page_bytes;
  uint32_t segment_bytes;
  uint32_t index_buckets;
  uint32_t segments_cap;
  uint64_t checkpoint_bytes;
  uint64_t retained_bytes_max;
};

// One transaction's, or one background thread's, notice board. Only its owner writes it. A dead owner's
// words are ignored until a new owner clears them, since any other cleaner might pause and clear a live
// one's.
struct alignas(128) Slot {
  Atomic<Incarnation> owner;  // 0 if free
  Atomic<Position> snapshot;  // 0 if none. Checkpoints retain the versions that it sees

  // Announcements, each 0 if none: where the owner may be about to write. It announces, then rechecks
  // its right to write, then writes. Nobody reuses the target until it is withdrawn or the owner is dead.
  Atomic<uint64_t> segment;  // a log segment, plus one
  Atomic<uint64_t> extent;   // an extent of the "-retained" file, plus one
  Atomic<uint64_t> pages;    // main-file pages: first << 32 | count

  Atomic<Position> pages_horizon;  // where the checkpoint that `pages` is for starts; set before it

  Atomic<uint64_t> staging;  // this slot's staging buffer, which outlives owners: offset | log2(size)

  // For reports.
  Counter snapshot_since;
  Counter commits;
  Counter conflicts;
  Counter commit_wait_ns;
  Counter process_id;
  std::array<Counter, 2> program;
};

// A recycled part of a file: a log segment, or an extent of retained versions. See block_pool.h.
struct Block {
  enum Space : uint64_t { none, allocated, filled };
  Atomic<uint64_t> tag;  // what it was last claimed for. Only grows
  Atomic<Space> space;   // written by its claimer, or by one who holds it while free
};

// For reports. Whoever does the thing adds to them, and a death may lose one count.
struct Counters {
  Counter flushes, flush_ns, log_resets, checkpointed_pages, carried_pages;
  Counter commit_takeovers, flush_takeovers, checkpoint_takeovers;
  Atomic<uint64_t> longest_sync_ns;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields that change together share a cache line
struct SharedState {
  SessionHeader header;

  // Every LeaseWord is a hint that anyone may take over, and every signal is only slept on, with a timeout.
  // So whatever a death leaves in them costs a short wait. See lease.h and lobby.h.
  alignas(128) std::array<LeaseWord, lobby_places> lobby;
  Atomic<uint32_t> lobby_signal;
  alignas(128) LeaseWord commit_turn;

  // The end of the log, which names its generation. Anyone orders a record by the compare-and-swap that moves
  // it. The value's low half is where the last record is staged; its high half is bumped to make every
  // committer that read the head before fail.
  alignas(128) AtomicPair head;
  // Every record before this is in the index. Only the last record can be missing from it, and whoever
  // builds on that record or flushes it installs it first.
  Atomic<Position> indexed;
  Counter records;  // ordered so far, roughly: each orderer adds its own, unless it dies first

  // Raised by a flusher, to the end of what it wrote and synced itself. Below it, records are read from
  // the log file and their staging buffers may be reused.
  alignas(128) Atomic<Position> durable;
  // Which run of which log that is about; set by the first opener. The two outlive a crash, as a witness
  // that the log reached so far.
  Atomic<uint64_t> durable_in;

  // These only choose who sleeps and who is woken. Flushers write them, and one that is displaced may do so
  // late.
  alignas(128) LeaseWord flush_turn;
  Atomic<uint32_t> flush_signal;  // bumped after each flush; waiters sleep on it
  Atomic<uint32_t> flush_round;   // bumped before each flush
  Counter flushing_to;            // the end of the flush in progress
  Counter typical_flush_ns;
  Atomic<uint32_t> deputy_round;  // the last round in which a waiter stayed awake to start the next
  Counter records_expected;       // `records` once most committers of the last flush are back with another
  Counter gathers_to_skip;
  Counter failed_gathers;
  AtomicPair flush_turn_sighted;  // by impatient waiters: the word, and when

  // Checkpointers raise it. Key: everything before it is durable in the main file, or among the carried
  // pages. Value: the record that lists those, or 0. Raising it resets the log: older entries are dead, and
  // nothing is cleared.
  alignas(128) AtomicPair horizon;
  // No page in the main file is newer than this, and no new snapshot starts below it. A checkpointer raises
  // it before it looks for snapshots.
  Atomic<Position> target;
  // What the carried pages take of the log. No checkpoint can free that, so it does not count towards the
  // next one, and commits get room beside it. Set just before the reset; a late setter costs a checkpoint.
  Counter carried_bytes;
  // Segments of generations below this may be reused. A flusher raises it once it has synced a segment header
  // that names a horizon past them, and before it raises `durable`, so a successor repeats what it left
  // undone.
  Atomic<Generation> reusable_below;
  // The highest that a reset record names. Its orderer raises this afterwards; a death costs a second record.
  Atomic<Position> logged_horizon;
  // Versions are no longer retained for snapshots below this. Raised by a checkpointer that has no room.
  Atomic<Position> expired_below;
  // A compaction raises it before it gives up the end of the file. Pages there may come back without passing
  // through the log, so the index no longer vouches for what was cached before this.
  Atomic<Position> cut_at;
  // Anyone may raise these. A new block is free, and has no disk space until it is claimed.
  Atomic<uint32_t> segment_count;
  Atomic<uint32_t> extent_count;
  // The log is short of zero-filled segments. Set at a new generation, and cleared by the committer who sees
  // to it. If that one stops, the next generation sets it again.
  Counter upkeep_wanted;

  // See exclusive_gate.h.
  alignas(128) Atomic<uint64_t> exclusive;
  Atomic<uint64_t> exclusive_heir;
  Atomic<uint32_t> exclusive_signal;

  alignas(128) LeaseWord checkpoint_turn;
  AtomicPair checkpoint_turn_sighted;
  LeaseWord trim_turn;
  // The key of each of these is a horizon, and the value is about the checkpoint that starts from it; see
  // checkpoint/plan.h. The first checkpointer to come sets each of the first two, so all write the
  // same images. If it stops in between, the next one sets the second.
  AtomicPair planned_target;
  AtomicPair planned_reach;  // the next horizon, and the slice
  // For a successor: the page below which all is written. Raised by any checkpointer after a sync of its own,
  // unless it has left a page out. A death loses what was written since.
  AtomicPair checkpoint_progress;
  // A slice's changes before this are in the main file, or carried. Raised by whoever begins the next
  // checkpoint, before its plan is set.
  std::array<Atomic<Position>, slice_count> slice_written_to;
  // Hints, by page number: the newest entry that carries an image, and its page. Its checkpointer raises one
  // after ordering the entry, which spares the log a copy for each successor.
  std::array<AtomicPair, 256> last_carried;

  // Numbers the marks in the main file's header; see files/marks.cpp.
  alignas(128) Atomic<uint64_t> closing;  // bumped by a last user before it marks the file closed
  // The newest such mark that a durable in-use mark overrides. If its writer stops first, another writes it
  // too.
  Atomic<uint64_t> reopened;
  // Set by the first opener, and cleared by any writer that has read every page and found none too new.
  Atomic<uint32_t> may_be_torn_copy;
  // Raised by a committer before it notes that generation in the header. A death leaves the note behind by
  // one.
  Atomic<Generation> noted_generation;

  // Anyone who needs one raises these first. A death wastes what was taken, and no more.
  Atomic<uint32_t> incarnations;
  Atomic<uint32_t> slot_count;  // slots ever used
  Atomic<uint32_t> next_slot_to_probe;
  Atomic<uint64_t> staging_bytes;  // handed out so far; never taken back

  alignas(128) Counters counters;

  // Entry (generation % segments_max): the generation, and the segment that holds it. Set once for each
  // generation, by the first who is ready to open it and before its first record is ordered.
  alignas(128) std::array<AtomicPair, segments_max> segment_of;
  std::array<Block, segments_max> segments;

  std::array<Slot, limits::slots_max> slots;
  std::array<Block, extents_max> extents;
  // The page index follows, then the upper area, for the layers above the pager, then the staging buffers.
};

}  // namespace wharf
