// Moving published layer sets into their tables, oldest first.
//
// For each table: its ranges are erased from the base and then forgotten; its rows are moved to the base,
// large values by reference, and whole leaves too where they can be (tree/graft.h); and its entry goes.
// Each step leaves what readers see as it was.
//
// A layer whose step needs a page that cannot be read, more than a commit holds, or pages that a full disk lacks, is *stuck*. It stays, as do
// the rows of later layers of its table, and the drain goes past them. Later ranges are erased from the stuck layers and the base, which
// frees pages. If a later set drops that table or erases all of it,
// they are thrown away unread, and so is a base that an erase of all has failed to read. Nothing records that a
// layer is stuck, so each Drain tries it afresh. Once stuck layers hold all places but one, they move to earlier sets.
#pragma once

#include <map>
#include <set>

#include "txn/large/chunks.h"
#include "txn/large/layer_set.h"

namespace wharf::txn {

class Drain {
 public:
  using Stuck = std::map<uint64_t, Error>;  // the cause, by table

  // For `beats`, see Cleanup. With `must_finish` false, a test may have any layer pass for stuck.
  explicit Drain(platform::Counter* beats = nullptr, bool must_finish = true)
      : beats_(beats), must_finish_(must_finish) {}

  // Commits one chunk, unless there is nothing to do but in stuck layers, or in those of sets that are not `only_sets`.
  // The lane loses its snapshot.
  bool chunk(Lane& lane, Chunker& chunker, const std::vector<uint64_t>* only_sets = nullptr);
  // The edits of one chunk, on pages that no transaction will ever see.
  void take_private_steps(Chunk& pages) { take_steps(pages, Edits::kept_private); }

  // These go by what the last chunk went past.
  const Stuck& stuck() const { return passed_; }
  void check_a_place_is_left() const;  // for a layer set
  bool leaves_only_the_last_place() const { return sets_passed_ >= layer_sets_max - 1; }

 private:
  struct Step;
  enum class Edits { committed, kept_private };

  // The layer that a failure would be blamed on.
  struct Blame {
    uint64_t layer = 0;             // the hidden id of its rows, or 0 for none
    bool can_replace_base = false;  // it erases all of its table, so far leaf by leaf
  };

  std::optional<Step> next_step(PageReader& pages, const PublishedSets& published, Edits edits);
  void take_steps(Chunk& pages, Edits edits);

  platform::Counter* beats_;
  bool must_finish_;
  std::map<uint64_t, Error> failed_;  // by the hidden id of a layer's rows
  std::set<uint64_t> unread_bases_;   // the same ids, of layers whose erase of all has failed leaf by leaf
  Stuck passed_;
  uint32_t sets_passed_ = 0;
  Blame blame_;
};

}  // namespace wharf::txn
