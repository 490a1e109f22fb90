// A second table for hosts that forward their commits. The Ledger's transactions all read one row, so none could commit twice
// unnoticed by its own reads. These have an *entry* each: a row that is added to blindly, or one that holds a count of such rows.
#pragma once

#include <deque>

#include "wharf/interactive.h"
#include "world.h"

namespace wharf::sim {

class Tally {
 public:
  using Entry = size_t;
  // One host, while its shared memory lasts.
  using Session = std::pair<size_t, uint64_t>;

  explicit Tally(World& world) : world_(world) {}

  Entry begin(Session session);
  void write(Transaction& transaction, Table table, Entry entry);  // it may be called again
  void raise_high_mark(InteractiveTransaction& transaction, Table table, Entry entry);  // after `write`
  void note_acknowledged(Entry entry) { entries_[entry].is_seen = true; }
  void note_refused(Entry entry);
  void note_unknown(Entry entry) { entries_[entry].was_given_up = true; }

  // `take` gives a snapshot of the latest commit.
  void check(const std::function<Snapshot()>& take, Table table, Session session);

 private:
  struct Record {
    Session session;
    const Process* process;
    bool counts;
    bool raises = false;
    bool is_seen = false;
    bool is_absent_for_good = false;
    bool was_given_up = false;
  };

  uint64_t count(Snapshot& snapshot, Table table) const;

  World& world_;
  std::deque<Record> entries_;
};

}  // namespace wharf::sim
