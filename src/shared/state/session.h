// The shared state of a session and its handles. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

inline constexpr uint64_t shared_magic = 0x6D68'7366'7261'6857;  // "Wharfshm"
inline constexpr uint32_t shared_layout_version = 15;

// The start of the memory. The first opener writes it last of all, and nobody changes it but
// a later first opener, who clears `session` (attach/handover.h).
struct SessionHeader {
  uint64_t magic;
  uint32_t layout_version;
  uint32_t session;  // random; the high half of every incarnation. 0 until the state is built
  uint64_t database_id;
  uint64_t log_suffix;  // see files/side_names.h
  uint64_t log_file_identity;
  uint64_t note_file_identity;          // 0 if there is none
  uint64_t salt;                        // seeds the checksums of this session's log records
  Generation first_generation;          // above every generation that the log file held at recovery
  LogPosition floor;                    // the main file was whole up to here when this run of the log began
  std::array<uint64_t, 3> marked_root;  // the RootRef that the header named when the session began
  uint32_t page_bytes;
  uint32_t segment_bytes;
  uint32_t index_buckets;
  uint32_t segments_cap;
  uint64_t usable_bytes;  // of each segment: all, unless the fewest whole segments would pass the log's cap
  uint64_t checkpoint_bytes;
};

// One transaction's, or one background thread's, notice board. Only its owner writes it. A dead owner's
// words are ignored until a new owner clears them, since any other cleaner might pause and clear a live
// one's.
struct alignas(128) Slot {
  Atomic<Incarnation> owner;     // 0 if free
  Atomic<LogPosition> snapshot;  // 0 if none. Checkpoints retain the versions that it sees

  // Announcements, each 0 if none: where the owner may be about to write. It announces, then rechecks
  // its right to write, then writes. Nobody reuses the target until it is withdrawn or the owner is dead.
  Atomic<uint64_t> segment;  // a log segment, plus one
  Atomic<uint64_t> pages;    // blocks of the main file: first << 32 | count

  // A position inside the last commit that an owner set out to order. It only grows, and whoever ends an
  // ownership first raises FlushState::orphaned to it.
  Counter ordering;
  Atomic<uint32_t> liveness_futex;  // see platform::LivenessFutex. The kernel writes it too
  // The liveness futex's process namespace, xor the low half of the owner, so that an earlier owner's does not count.
  Atomic<uint32_t> liveness_futex_namespace;

  Atomic<uint64_t> staging;  // this slot's staging buffer, which outlives owners: offset | log2(size)
  // The end of the last record in that buffer, or one of the values in log/staging.cpp.
  Atomic<LogPosition> staged_to;

  Counter retained_bytes_max;  // its owner's limit on old versions, or 0 if it has none of its own

  // The owner, while a binding has flagged its snapshot (api/for_bindings.h). It counts only while that owner lives.
  Atomic<Incarnation> flagged_by;

  // For reports.
  Counter snapshot_since;
  Counter commits;
  Counter conflicts;
  Counter commit_wait_ns;
  Counter process_id;
};

// shared/region.h. Anyone who needs one raises these first. A death wastes what was taken, and no more.
struct alignas(128) HandleState {
  Atomic<uint32_t> incarnations;
  Atomic<uint32_t> slot_count;  // slots ever used
  Atomic<uint32_t> next_slot_to_probe;
  Atomic<uint64_t> staging_bytes;     // of addresses handed out so far; never taken back
  Atomic<uint64_t> huge_pages;        // raised before each is made, so a death leaves one in small pages
  Atomic<uint64_t> huge_staging_end;  // likewise, of those for staging buffers, in the whole memory
  // handle/maintenance.h. Each is 0, or the date at which its holder last made a round.
  std::array<Atomic<uint64_t>, 4> maintenance_posts;
  Atomic<uint32_t> maintenance_wakings;  // of those who hold none
};

// shared/page_alarms.h. Watchers set them and committers clear them. A death leaves one that rings for nobody.
struct alignas(128) AlarmState {
  Atomic<uint32_t> ever_set;
  Atomic<uint32_t> signal;
  std::array<Atomic<uint8_t>, 16'384> is_set;  // by page number
};

}  // namespace wharf
