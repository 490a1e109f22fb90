// Whether each call that commits gets on. Runs are finite, so one that starves ends when the others do, and
// no timeout shows it. This watches the call itself: how often it goes round, how long it waits, and for
// whom.
#pragma once

#include <deque>
#include <map>
#include <string_view>

#include "check/history.h"
#include "machine/scheduler.h"

namespace wharf::sim {

class World;

// On a slow disk, whether checkpoints get on: no checkpoint step is long, and with no fault few are wasted.
class StepWatch {
 public:
  explicit StepWatch(World& world) : world_(world) {}

  void at_step(std::string_view step);

 private:
  struct CheckpointStep {
    uint64_t writes = 0;
    uint64_t images = 0;
  };

  World& world_;
  std::map<int, CheckpointStep> under_way_;  // by process
  uint64_t writes_ = 0;
  uint64_t wasted_writes_ = 0;
};

// Each method is about the calling thread, and ignores one that is in no such call.
class Progress {
 public:
  explicit Progress(World& world) : world_(world) {}

  void begin_call();
  void end_call();
  // The call is about to commit this attempt. It may claim the reads afterwards if it `retries`.
  void commits(const Record& record, bool retries);
  void has_new_timeout() {
    if (Call* call = current()) call->waited = 0;
  }

  void at_step(std::string_view step);
  void waited(Nanos time);

 private:
  struct Call {
    Nanos began = 0;
    Nanos ended = INT64_MAX;
    const Record* committing = nullptr;
    std::vector<const Record*> may_claim;
    bool claims_courses = false;
    uint32_t rounds = 0;       // of the attempt
    Nanos waited = 0;          // since its last chunk
    Nanos queued = 0;          // for admission, with its last ticket
    bool is_queueing = false;  // in its next nap
  };

  Call* current();
  bool has_cause_to_give_way(const Call& call) const;

  World& world_;
  StepWatch steps_{world_};
  std::deque<Call> calls_;
  std::map<const Thread*, Call*> under_way_;
};

}  // namespace wharf::sim
