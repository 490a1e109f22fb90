// Times one lane's write transactions, and shows others what each is doing.
#pragma once

#include <optional>

#include "diag/activity.h"
#include "diag/recorder.h"

namespace wharf::diag {

// For one thread at a time. Unless it has been started, no call records anything.
class Stopwatch {
 public:
  Stopwatch(const Recorder& recorder, uint32_t slot);
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;

  // Enters the body's phase. That starts a transaction, unless one is running.
  void begin_attempt(Nanos now) noexcept;
  void note_exclusive() noexcept { activity_.is_exclusive.set(1); }
  void begin_commit(uint64_t rows, uint64_t bytes) noexcept {
    enter(Phase::ordering);
    activity_.rows.set(rows);
    activity_.bytes.set(bytes);
  }
  void note_large() noexcept;  // from here on, its ordering counts as Phase::large
  void lose_attempt() noexcept;

  void enter(Phase phase) noexcept {
    if (is_running() && phase != run_.phase) enter(phase, platform::now());
  }
  void enter(Phase phase, Nanos now) noexcept;
  void await_quorum_for(uint64_t position) noexcept;  // enters Phase::quorum, as of when that became durable
  Phase phase() const { return run_.phase; }
  // Says whose transaction this phase has been waiting for.
  void waits_for(uint32_t slot) noexcept;

  void finish(uint32_t commits) noexcept;  // they are confirmed. With none, it adds no wait to the histogram
  void finish_deferred(uint32_t commits, uint64_t position) noexcept;  // see Recorder::settle_deferred
  // For any other end. That is a wait too, unless the transaction ended in its body.
  void stop() noexcept {
    if (is_running()) give_up();
  }

  // The transaction has moved to this lane from that one.
  void take_over(Stopwatch& other) noexcept;
  // True about ten times a second at most. It reads no clock.
  bool is_sample_due() noexcept;

 private:
  struct Run {
    Nanos began_at = 0;  // 0 between transactions
    Nanos phase_began_at = 0;
    Phase phase = Phase::body;
    bool is_large = false;
    uint32_t culprit = 0;    // of this phase's wait: a slot plus one, or 0
    Nanos blamed_until = 0;  // or the phase's beginning, if that is later
    Nanos longest_body = 0;
    PhaseTimes times{};
  };

  bool is_running() const { return run_.began_at != 0; }
  void give_up() noexcept;
  Nanos end(uint32_t commits) noexcept;
  void blame(Nanos now) noexcept;
  void note_slow(Nanos now) const noexcept;

  const Recorder& recorder_;
  uint32_t slot_;
  Activity& activity_;
  Run run_;
  Nanos sample_due_at_ = 0;
};

// Returns to the earlier phase at its end. The program's own code must not run in its scope, since that may fork.
class InPhase {
 public:
  InPhase(Stopwatch& stopwatch, Phase phase) : stopwatch_(stopwatch), earlier_(stopwatch.phase()) {
    stopwatch_.enter(phase);
  }
  InPhase(const InPhase&) = delete;
  InPhase& operator=(const InPhase&) = delete;
  ~InPhase() { stopwatch_.enter(earlier_); }

 private:
  Stopwatch& stopwatch_;
  Phase earlier_;
};

}  // namespace wharf::diag
