// Work that commits leave behind: draining published layer sets into their tables, and freeing hidden trees.
//
// Every chunk reads what is left to do from the pages that it edits, and changes no table's contents. So
// anyone may do any chunk at any time, and nobody has to finish.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "shared/sighting.h"
#include "shared/worker.h"
#include "tree/hidden.h"
#include "txn/large/drain.h"

namespace wharf::txn {

// Thread-safe. The lanes given to it lose their snapshots.
class Cleanup {
 public:
  // `beats` is shared by all processes. Each raises it before a chunk, and helps only while it stands still,
  // so one that stops is replaced at the next look. A lost count costs at most a wasted chunk.
  Cleanup(Handle& handle, platform::Counter& beats) : handle_(handle), beats_(beats) {}

  // Does everything that is outstanding at the time of the call, but for layers that are stuck. The result has those.
  Drain finish(Lane& lane, const Deadline& call);
  Drain finish(Lane& lane) { return finish(lane, handle_.deadline()); }
  // For a commit that has left work: the layer set whose directory is `own`, or garbage from that id on. It
  // finishes that, and others' work only within the call's time. It gives no Error.
  void finish_own(Lane& lane, const Deadline& call, uint64_t own);
  // Drains until fewer than `count` layer sets are left. Errc::busy once the call's time is up.
  Drain drain_below(Lane& lane, const Deadline& call, uint32_t count);
  // Frees garbage within the call's time. Returns whether it freed any, and gives no Error.
  bool free_garbage(Lane& lane, const Deadline& call);
  bool make_room(
      Lane& lane,
      const Deadline& call);  // the same, or else it drains, or expires the feed's commits that are due
  // Drains within the call's time, since a drop or an erase may be waiting, and frees what that leaves. Returns whether it drained
  // any, and gives no Error.
  bool drain_for_room(Lane& lane, const Deadline& call);
  // What one piece of long work has found to free. It holds only for the tenure of that work's lanes.
  using Garbage = std::optional<std::vector<uint64_t>>;
  // These two are for one that would otherwise lengthen the file, and leave the lane its snapshot. The first looks only once.
  bool has_garbage(Garbage& garbage);
  void free_some(Lane& lane, Chunker& chunker, Garbage& garbage);
  // Does a chunk, if there is work that nobody else is getting on with. As a rule it reads only a clock.
  // That work may be what slowed the caller's transaction, so it goes on for up to as long again. If that is longer than a commit
  // should help, a thread drains the rest.
  void help(Lane& lane, const Deadline& call, platform::Nanos transaction_began_at);

  // For chunks that change no table's contents.
  Chunker new_chunker(const Deadline& call, platform::Nanos patience) {
    return {handle_, call, patience, &commits_};
  }
  Chunker new_chunker(const Deadline& call) { return new_chunker(call, call.left()); }
  // Goes on from that commit, past any such chunks that follow it and that it still remembers.
  CommitNumber skip_chunks(CommitNumber number) const {
    return commits_.last_after(WriteGate(handle_.log()).tenure(), number);
  }

  // Every hidden tree of this handle's is made so, in a commit of `lane`.
  tree::HiddenTree add_hidden(Lane& lane, PageEditor& pages, PageId root, LogPosition start = no_position);
  Deadline moment_to_abandon() const;  // for a call that may have used up its time, or been interrupted
  // Gives up a hidden tree of this handle's, which nobody else would free while it lives. With no memory to
  // note it, it stays until the handle has closed. Call `release_abandoned` after the last of them.
  void note_abandoned(Lane& lane, uint64_t hidden_id) noexcept;
  // Makes them garbage, and frees what it can in a moment. If it cannot commit just now, a thread goes on trying.
  void release_abandoned(Lane& lane) noexcept;
  void abandon(Lane& lane, uint64_t hidden_id) noexcept {
    note_abandoned(lane, hidden_id);
    release_abandoned(lane);
  }

 private:
  enum class Drained { nothing, some, until_deadline };

  // It stops early if another does a chunk.
  Drained drain_alone(Lane& lane, Chunker& chunker, const Deadline& deadline);
  std::vector<uint64_t> find_garbage(Lane& lane);
  void free_chunk(Lane& lane, Chunker& chunker, std::vector<uint64_t>& garbage);
  std::set<uint64_t> abandoned();
  bool disown_abandoned(Lane& lane);
  std::optional<platform::Nanos> retry_disowning();
  void leave_to_drainer();
  std::optional<platform::Nanos> drain_in_background();

  Handle& handle_;
  platform::Counter& beats_;
  platform::Counter next_look_at_{};
  Sighting last_beat_;
  CommitRuns commits_;
  platform::Mutex mutex_;
  // These are under mutex_. An id is used again if a node takes back the commit that gave it out.
  std::map<uint64_t, WriteGate::Tenure>
      abandoned_;  // and not known to be garbage yet, with the tenure that made each
  std::map<WriteGate::Tenure, uint64_t> lowest_ids_;  // of this handle's trees
  Worker disowner_{handle_.errors(), "cleanup.abandon", [this] { return retry_disowning(); }};
  platform::Atomic<uint32_t> drainer_has_work_{};
  Worker drainer_{handle_.errors(), "cleanup.finish", [this] { return drain_in_background(); }};
};

}  // namespace wharf::txn
