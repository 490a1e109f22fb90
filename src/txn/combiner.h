// An experiment: one process applies a batch of the others' commits. It is off unless WHARF_BATCH is set.
//
// A small transaction posts a Request and sleeps. The leader validates and applies all that are posted, and
// orders them as one record. It wakes a loser at once, and the others when they are durable.
//
//   WHARF_BATCH=1  Whoever finds no leader leads, until the flush in progress ends. Then it flushes.
//   WHARF_BATCH=2  That one's process starts a thread, which leads for as long as requests keep coming.
//                  Two more threads take turns to flush and to wake.
//
// IT IS NOT SAFE: nobody replaces a leader that is paused or killed, and a requester has no timeout.
// A request also ignores claims that are made after it is posted.
#pragma once

#include <deque>

#include "pager/worker.h"
#include "shared/region.h"
#include "txn/claims.h"
#include "txn/request.h"

namespace wharf::txn {

enum class Wait { until_durable, deferred };

struct Answer {
  enum Kind : uint32_t { declined, conflict, ordered };  // one who is declined commits for itself
  Kind kind = declined;
  Position position = 0;
};

// Thread-safe.
class Combiner {
 public:
  Combiner(Pager& pager, Claims& claims);
  ~Combiner();

  bool enabled() const { return settings_.mode != 0; }
  Answer submit(Workspace& workspace, Claims::Rank rank, Wait wait, bool retry);

 private:
  struct Mailroom;
  struct Settings {
    int64_t mode;
    platform::Nanos spin;           // for an answer, before sleeping
    platform::Nanos deferred_spin;  // the same, for one who will not wait for the flush
    platform::Nanos deferred_term;  // how long such a one leads while requests keep coming
    int64_t retries;                // whether a transaction that has lost is posted too
    int64_t report;                 // print the leaders' totals after every so many requests
  };
  struct Served {
    uint32_t slot;
    Position position;
  };
  struct Batch {
    std::vector<uint32_t> slots;
    std::vector<Answer::Kind> kinds;
    std::string scratch;
  };

  Mailroom& mailroom();
  Answer await_answer(Lane& lane, Wait wait);
  void collect();
  void build(Lane& lane, PageEditor& pages);
  bool serve(Lane& lane, bool will_flush, std::deque<Served>& served);
  void tell(uint32_t slot);
  void resign();
  void lead(Lane& lane, Wait wait);
  std::optional<platform::Nanos> reside();
  std::optional<platform::Nanos> flush_and_wake();

  Pager& pager_;
  const Region& region_;
  Claims& claims_;
  Settings settings_;
  platform::Atomic<Mailroom*> mailroom_{};
  Batch batch_;  // the leader's

  // For WHARF_BATCH=2.
  platform::Atomic<uint32_t> appointed_{};
  platform::Atomic<uint32_t> closing_{};
  platform::Mutex mutex_;
  std::deque<Served> served_;  // under mutex_
  Position awaited_ = 0;       // under mutex_
  std::array<Worker, 2> flushers_;
  Worker resident_;
};

}  // namespace wharf::txn
