// Prompt notice of a process's death. Its file locks go only after the kernel has freed its memory, which takes
// seconds for a large heap. A robust futex is marked before that, and works across PID namespaces.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "platform/atomic.h"

namespace wharf::platform {

// If the process dies between a `hold` and its `release`, `word` becomes cut. The process's other threads may
// still run for an instant then. It does nothing while no thread can be started. Thread-safe.
class LivenessFutex {
 public:
  explicit LivenessFutex(Atomic<uint32_t>& word);  // which is in shared memory, and is this object's alone
  LivenessFutex(const LivenessFutex&) = delete;
  LivenessFutex& operator=(const LivenessFutex&) = delete;
  ~LivenessFutex();

  void hold();
  void release() noexcept;

  static constexpr uint32_t cut = 1U << 30;  // a bit of the word
  static constexpr uint32_t untied =
      1U << 31;  // another: a sandbox has refused the futex, so it will never be cut

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The same for any number of words, which one thread of Wharf's own carries. Thread-safe.
class LivenessFutexes {
 public:
  static constexpr int words_max = 1500;  // the kernel looks at 2,048

  LivenessFutexes();
  LivenessFutexes(const LivenessFutexes&) = delete;
  LivenessFutexes& operator=(const LivenessFutexes&) = delete;
  ~LivenessFutexes();

  // `word` is in a shared mapping. It holds LivenessFutex::untied, and does so again whenever no thread carries it.
  void add(Atomic<uint32_t>& word);
  void remove(Atomic<uint32_t>& word) noexcept;
  // Each word becomes cut if the process dies while this runs `body`. Whoever sleeps on one is woken as it is tied.
  void carry(const std::function<void()>& body);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// While a process dumps core, which can take minutes, it keeps its liveness futex and its locks. Its id means something only to
// those whose namespace is the same.
uint32_t process_namespace();  // 0 if unknown
bool is_dumping_core(int process_id, uint32_t liveness_futex_word);
// Only a hint. False once it has begun to end, or where "/proc" hides it, once it has been reaped.
bool is_running(int process_id);
// Only a hint: whether a signal or a debugger has stopped it. Nullopt where "/proc" does not say.
std::optional<bool> is_paused(int process_id);

}  // namespace wharf::platform
