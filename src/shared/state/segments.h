// The shared state of the log's segments. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// The log's cap is at most half of the first. The rest of the second is for a kept log: 13 minutes at 20 MB a second.
inline constexpr uint32_t generations_max = 2048;  // in the table of those that checkpoints have yet to pass
inline constexpr uint32_t segments_max = 4096;

// A recycled part of a file: a log segment. See block_pool.h.
struct Block {
  Atomic<uint64_t> tag;  // what it was last taken for. Only grows

  // Its disk space: see log/segment_space.h.
  // The low half is a count of bytes, which anyone raises after allocating them. The high half counts trims.
  Atomic<uint64_t> allocated;
  // A count of changes, and the keeper's incarnation or 0. A dead keeper leaves nothing that counts.
  AtomicPair<> keeper;
  Atomic<uint64_t> stalled_at;           // a hint: that count, when a waiter last gave up
  Atomic<uint32_t> zeroed;               // written by the keeper. It only grows while the segment is in use
  Atomic<uint64_t> commit_bytes_before;  // a hint, from whoever sets out to take it; see log/kept_segments.h
  // The keeper writes both before it counts the first zeros.
  Atomic<uint64_t> sums;  // 0, or 1 more than where they lie among the staging buffers; see log/old_sectors.h
  Atomic<Generation> damage_before_zeros;  // ResetState::damaged at that time
};

// log/segments.h.
struct alignas(128) SegmentState {
  Atomic<uint32_t> count;  // a new segment is free, and has no disk space until it is taken
  Counter next_look;       // a hint: the position from which a committer sees whether more should be zeroed
  Atomic<uint64_t> queued_in;  // a hint: the last period of the clock in which a waiter tested a keeper
  Counter ample_bytes;         // a hint: what each segment of the round was last meant to get
  Counter lacks_space;         // a hint, from whoever last tried to get disk space for segments
  Counter disk_holds;  // a hint, from whoever last opened a generation: how many the disk has room for, or 0
  Counter
      has_headroom;  // from the first opener: the log is new, and the main file has the space for its reserve
  Atomic<Generation> open_to_commits;  // raised by any committer who finds the reserve whole
  // Entry (generation % generations_max): the generation, and the segment that holds it. Set once for each
  // generation, by the first who is ready to open it and before its first record is ordered.
  alignas(128) std::array<AtomicPair<Generation>, generations_max> of_generation;
  std::array<Block, segments_max> blocks;
};

}  // namespace wharf
