// Where the epochs of a database's history are stored (history/history.h). The newest is in the root record. Those that
// have ended are rows of one tree, under the number of their first commit, so a new row always goes at the end.
#pragma once

#include <functional>
#include <optional>

#include "tree/root_record.h"

namespace wharf::tree {

// Consecutive commits that were made under one tag.
struct Epoch {
  uint64_t tag = 0;
  CommitNumber first = 0;
  CommitNumber last = 0;
  // The part of the log that holds those commits. No commit that was ordered in it has been lost.
  LogPosition begin{};
  LogPosition end{};
};

// The epoch of the last commit, which ends at `end`. Nullopt before the first commit.
std::optional<Epoch> newest_epoch(PageReader& pages, LogPoint end);
void set_newest_epoch(PageEditor& pages, const Epoch& epoch);

std::optional<Epoch> find_ended_epoch(PageReader& pages, CommitNumber commit);
// Visits the ended epochs, newest first, until `is_wanted` accepts one.
std::optional<Epoch> search_ended_epochs(PageReader& pages,
                                         const std::function<bool(const Epoch&)>& is_wanted);

// Whether a page, which may be of any kind, is a leaf with the row of that commit's epoch.
bool lists_ended_commit(ByteSpan page, uint64_t tag, CommitNumber commit);

// If there are then too many, it forgets the oldest.
void add_ended_epoch(PageEditor& pages, const Epoch& epoch);
// Forgets enough of the oldest that the next can be added without a new page.
void make_room_for_epoch(PageEditor& pages);

// A tree with a page that cannot be read is forgotten whole, and its pages become leaks (leaks.h).
// These two cover the nonces' tree as well.
bool has_unreadable_epochs(PageReader& pages);
void forget_unreadable_epochs(PageEditor& pages);

}  // namespace wharf::tree
