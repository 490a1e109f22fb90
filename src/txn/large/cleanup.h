// Work that commits leave behind: draining published layer sets into their tables, and freeing hidden trees.
//
// Every chunk reads what is left to do from the pages that it edits, and changes no table's contents. So
// anyone may do any chunk at any time, and nobody has to finish.
#pragma once

#include <set>
#include <vector>

#include "shared/sighting.h"
#include "txn/large/chunks.h"

namespace wharf::txn {

// Thread-safe. The lanes given to it lose their snapshots.
class Cleanup {
 public:
  // `beats` is shared by all processes. Each raises it before a chunk, and helps only while it stands still,
  // so one that stops is replaced at the next look. A lost count costs at most a wasted chunk.
  Cleanup(Pager& pager, platform::Counter& beats) : pager_(pager), beats_(beats) {}

  // Does everything that is outstanding at the time of the call.
  void finish(Lane& lane, const Deadline& call);
  void finish(Lane& lane) { finish(lane, pager_.deadline()); }
  // The same, for a caller whose outcome is settled: after an Error the rest is left to others.
  void try_to_finish(Lane& lane, const Deadline& call);
  // Does one chunk, if there is work that nobody else is getting on with. As a rule it reads only a clock.
  void help(Lane& lane, const Deadline& call);

  // Gives up a hidden tree of this handle's, which nobody else would free while it lives. With no memory to
  // note it, it stays until the handle has closed.
  void abandon(uint64_t hidden_id) noexcept;

 private:
  bool drain_chunk(Lane& lane, Chunker& chunker, const std::vector<uint64_t>* only_sets);
  std::vector<uint64_t> find_garbage(Lane& lane);
  void free_chunk(Lane& lane, Chunker& chunker, std::vector<uint64_t>& garbage);

  Pager& pager_;
  platform::Counter& beats_;
  platform::Counter next_look_at_{};
  Sighting last_beat_;
  platform::Mutex mutex_;
  std::set<uint64_t> abandoned_;  // under mutex_
};

}  // namespace wharf::txn
