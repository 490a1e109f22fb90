// The one thread on which a process tends all its databases of one file system (handle/maintenance.h). It also carries their
// liveness futexes (handle/death_watch.h). A disk that stalls holds up only those that are on it.
#pragma once

#include <memory>
#include <vector>

#include "platform/file.h"
#include "platform/liveness_futex.h"
#include "shared/worker.h"

namespace wharf {

// Thread-safe.
class Rota {
 public:
  // What one handle has the thread do. Neither function throws.
  struct Duty {
    std::function<platform::Nanos(bool was_called)> round;  // returns how soon the next is due
    // Once the program's main thread has ended: whether the handle still needs this thread, which keeps the process alive.
    std::function<bool(bool program_has_threads)> lingers;

    platform::Mutex mutex{};  // held while either runs
    platform::Atomic<platform::Nanos> due{};
    platform::Atomic<uint32_t> is_called{};  // then a round is due at once
    platform::Nanos slack = 0;               // it may be that much early, to share a waking with others
  };

  static std::shared_ptr<Rota> for_file(const platform::File& file);

  Rota() { worker_.tie_to(liveness_futexes_); }

  void add(const std::shared_ptr<Duty>& duty);
  void remove(const std::shared_ptr<Duty>& duty) noexcept;  // it waits for a round that is under way
  platform::LivenessFutexes& liveness_futexes() { return liveness_futexes_; }

  // Starts the thread, or has it look at what is due. If it cannot start, the caller does that.
  void wake() noexcept { worker_.wake(); }
  // Has a thread that is running make that duty's round now. It neither waits nor allocates.
  void call(Duty& duty) noexcept {
    duty.is_called.store(1);
    worker_.wake_if_started();
  }
  bool has_started() const { return worker_.has_started(); }

 private:
  std::vector<std::shared_ptr<Duty>> duties();
  std::optional<platform::Nanos> step();

  platform::Mutex mutex_;  // for the next
  std::vector<std::shared_ptr<Duty>> duties_;
  platform::LivenessFutexes liveness_futexes_;
  // It serves many handles, and each duty records its own errors.
  Worker worker_{ErrorLog::none(), "rota", [this] { return step(); }};
};

}  // namespace wharf
