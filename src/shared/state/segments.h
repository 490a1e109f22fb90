// The shared state of the log's segments. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

inline constexpr uint32_t segments_max = 2048;

// A recycled part of a file: a log segment. See block_pool.h.
struct Block {
  enum Space : uint64_t { none, allocated, filled };
  Atomic<uint64_t> tag;  // what it was last taken for. Only grows
  Atomic<Space> space;   // written by its taker, or by one who holds it while free
};

// log/segments.h.
struct alignas(128) SegmentState {
  Atomic<uint32_t> count;  // a new segment is free, and has no disk space until it is taken
  // The log is short of zero-filled segments. Set at a new generation, and cleared by the committer who sees
  // to it. If that one stops, the next generation sets it again.
  Counter filling_wanted;
  Counter lacks_space;                 // a hint, from whoever last tried to get disk space for segments
  Atomic<Generation> open_to_commits;  // raised by any committer who finds the reserve whole
  // Entry (generation % segments_max): the generation, and the segment that holds it. Set once for each
  // generation, by the first who is ready to open it and before its first record is ordered.
  alignas(128) std::array<AtomicPair<Generation>, segments_max> of_generation;
  std::array<Block, segments_max> blocks;
};

}  // namespace wharf
