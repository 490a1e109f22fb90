// The tickets that a handle on a node has given out, for as long as nobody has been told what became of them.
//
// A caller may wait for only the last of many tickets. But a failover can take back the earlier ones, and the host can then
// lead again. Threads, tasks and coroutines share a handle, and one's error tells the others nothing. So the handle gives out
// no ticket while it has a lost one that nobody has asked about. So does a forked child whose parent took some with it.
#pragma once

#include <map>

#include "commit/write_gate.h"
#include "wharf/wharf.h"

namespace wharf {

// The C and Python interfaces keep a ticket in one integer.
inline uint64_t name_of(Ticket ticket) {
  return ticket.token != 0 ? ticket.token : ticket.position;
}

// Thread-safe.
class Deferrals {
 public:
  // Commits of that tenure are confirmed up to `confirmed`.
  void add(Ticket ticket, WriteGate::Tenure tenure, LogPosition confirmed);
  void add_lost(Ticket ticket);
  void note_told(Ticket ticket);  // that it is confirmed, lost or in doubt

  // Asks `is_kept` about each ticket from before that tenure.
  void settle(WriteGate::Tenure tenure, const std::function<bool(Ticket)>& is_kept);
  bool has_untold_loss() const { return lost_.load() != 0; }
  bool take_new_loss();  // true once for each

 private:
  struct Given {
    Position position = 0;
    WriteGate::Tenure tenure = 0;
    bool is_lost = false;
  };

  std::vector<Ticket> unsettled(WriteGate::Tenure tenure);

  platform::Mutex mutex_;  // for every change
  std::multimap<uint64_t, Given> by_token_;
  size_t prune_at_ = 0;
  platform::Atomic<uint64_t> lost_{};
  bool is_loss_new_ = false;
  platform::Atomic<WriteGate::Tenure>
      settle_from_{};  // one past the oldest that may be unsettled, or 0 if none was added
};

}  // namespace wharf
