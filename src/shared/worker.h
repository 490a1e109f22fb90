#pragma once

#include <functional>
#include <optional>

#include "base/error_log.h"
#include "platform/liveness_futex.h"
#include "platform/process.h"

namespace wharf {

// A background thread that starts when it is first needed, and looks for work once a second or when nudged.
// While the process may start no more threads, whoever nudges does the work instead.
//
// It must not keep alive a program whose main thread has ended. There it ends too, after a second with no work, and the
// next nudge starts another.
class Worker {
 public:
  // `step` returns how long to sleep before it is called again, or nullopt if there is nothing to do.
  // What it throws is recorded under `name`. Whoever depends on its work meets the same error when doing it themselves.
  Worker(const ErrorLog& errors, const char* name, std::function<std::optional<platform::Nanos>()> step)
      : errors_(errors), name_(name), step_(std::move(step)) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { stop(); }

  // The caller of these two must hold no lock that `step` takes. Only the second cuts a sleep short.
  void nudge() noexcept { raise_or_stand_in(nudged); }
  void wake() noexcept { raise_or_stand_in(woken); }
  void wake_if_started() noexcept;  // it starts no thread, and so neither waits nor allocates
  // False, with no work done, if the thread cannot start.
  [[nodiscard]] bool try_nudge() noexcept { return raise_to(nudged); }
  void stop() noexcept;  // for good
  // Its threads will carry those. Call it before the first starts.
  void tie_to(platform::LivenessFutexes& liveness_futexes) { liveness_futexes_ = &liveness_futexes; }
  bool has_started() const { return state_.load() != unstarted; }

 private:
  enum State : uint32_t { unstarted, idle, busy, nudged, woken, stopping };
  bool raise_to(State wanted) noexcept;
  void raise_or_stand_in(State wanted) noexcept;
  void run();
  void stand_in() noexcept;
  std::optional<platform::Nanos> step() noexcept;

  const ErrorLog& errors_;
  const char* name_;
  std::function<std::optional<platform::Nanos>()> step_;
  platform::LivenessFutexes* liveness_futexes_ = nullptr;
  platform::Mutex step_mutex_;  // between stand-ins, and a thread that starts meanwhile
  platform::Atomic<uint32_t> state_{};
  platform::Mutex thread_mutex_;  // a thread may end, and be replaced, before its starter has returned
  std::optional<platform::Thread> thread_;
};

}  // namespace wharf
