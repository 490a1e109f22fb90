// Reads diag/state.h for users.
#pragma once

#include <functional>
#include <map>

#include "diag/recorder.h"
#include "diag/state.h"
#include "wharf/diagnostics.h"

namespace wharf::diag {

// One look at the state. For one thread.
class Report {
 public:
  Report(const Recorder& recorder, std::function<bool(uint64_t incarnation)> is_alive);

  // Nullopt if `incarnation` no longer owns the slot, or has not signed it yet.
  std::optional<Identity> owner_of(uint32_t slot, uint64_t incarnation) const;
  HandleInfo info_of(const Identity& identity);

  void count_commits(uint32_t slot, Attachment& owner) const;
  void count_errors(Stats& stats) const;
  // All but the handles, the open transactions and the troubles.
  Diagnosis history();

  // What only the layers above know.
  struct Surroundings {
    uint64_t durable;
    uint64_t confirmed;
    std::optional<uint32_t> flusher;  // its slot
    std::optional<uint32_t> checkpointer;
  };
  std::optional<OpenTransaction> transaction_in(uint32_t slot, uint64_t incarnation,
                                                const Surroundings& around);

 private:
  WallTime wall_time(uint64_t time) const;
  std::chrono::nanoseconds since(uint64_t time) const;
  std::vector<ConflictSite> conflicts();
  std::vector<HoldUp> hold_ups();
  std::vector<SlowTransaction> slow_transactions();
  std::vector<RecordedError> errors();

  const Recorder& recorder_;
  const State& state_;
  std::function<bool(uint64_t)> is_alive_;
  HostTime now_;
  Nanos date_;
  std::map<uint64_t, HandleInfo> handles_;                             // by incarnation
  std::optional<std::vector<platform::ForeignProcess>> foreign_ones_;  // listed when first needed
};

}  // namespace wharf::diag
