// The deferred commits of a handle on a node, for as long as nobody has been told what became of them.
//
// A caller may wait for only the last of many tickets. But a failover can take back the earlier ones, and the host can then
// lead again. So no commit may follow a lost one until the loss has been reported. Threads share a handle, and one's error
// tells the others nothing, so each thread that lost a commit is told. Work may also move between threads, so if none has been
// told yet, whichever commits next is.
#pragma once

#include <map>

#include "commit/write_gate.h"
#include "wharf/wharf.h"

namespace wharf {

// Thread-safe.
class Deferrals {
 public:
  // Before a commit is ordered. `is_kept` is asked about each ticket of an earlier tenure. True if the caller must be told
  // of a loss instead, which then counts as done.
  [[nodiscard]] bool take_loss(WriteGate::Tenure tenure, const std::function<bool(Ticket)>& is_kept);
  // Once a commit is deferred. Commits of that tenure are confirmed up to `confirmed`.
  void add(Ticket ticket, WriteGate::Tenure tenure, LogPosition confirmed);
  void note_told(uint64_t token, bool was_lost);  // the application has asked about that ticket
  bool has_untold_loss();

 private:
  struct Last {
    Ticket ticket;
    WriteGate::Tenure tenure = 0;
    bool is_lost = false;
  };

  std::optional<Ticket> find_unsettled(WriteGate::Tenure tenure);

  platform::Atomic<uint32_t> was_used_{};
  platform::Mutex mutex_;
  std::map<uint64_t, Last> by_thread_;
  WriteGate::Tenure told_before_ = 0;  // somebody knows of a loss in the tenure before this one
};

}  // namespace wharf
