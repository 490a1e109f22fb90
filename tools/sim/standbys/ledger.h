// What a cluster's clients have written and seen. Each transaction reads and replaces one row that names the table's state,
// so the states form a tree, and all that are ever seen must lie on one path through it.
#pragma once

#include <deque>

#include "base/position.h"
#include "wharf/wharf.h"
#include "world.h"

namespace wharf::sim {

class Ledger {
 public:
  using State = size_t;  // 0 is the empty table
  static constexpr Bytes state_key = "state";

  explicit Ledger(World& world) : world_(world), states_(1) {}

  // Makes up to `rows` random changes, and returns the state that they would lead to.
  State change(Transaction& transaction, Table table, uint64_t rows);
  State read_state(Snapshot& snapshot, Table table) const;
  State check_rows(Snapshot& snapshot, Table table);  // the same, and all its rows must be that state's

  void note_seen(State state);  // by a snapshot, or by an answer to its writer
  void note_refused(State state);
  State newest_seen() const { return newest_seen_; }
  bool includes(State state, State earlier) const;

  // All nodes have the same bodies at the same number.
  void note_pages(CommitNumber number, uint64_t digest);

  std::vector<std::pair<Ticket, State>> tickets;

 private:
  struct Rows {
    State parent = 0;
    std::map<std::string, std::string> rows{};
    bool was_refused = false;
  };

  World& world_;
  std::deque<Rows> states_;
  State newest_seen_ = 0;
  std::map<CommitNumber, uint64_t> page_digests_;
};

}  // namespace wharf::sim
