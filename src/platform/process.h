// Time, waiting, threads and randomness. With file.h and atomic.h, this is all that the engine knows of
// the operating system. The simulator links its own definitions in place of those in linux/.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/atomic.h"

namespace wharf::platform {

using Nanos = int64_t;
inline constexpr Nanos microsecond = 1000;
inline constexpr Nanos millisecond = 1000 * microsecond;
inline constexpr Nanos second = 1000 * millisecond;

// Monotonic. Processes in different time namespaces disagree on it, so readings are compared
// between processes only for statistics and hints.
Nanos now();
Nanos clock_offset();            // by which this time namespace is ahead of the host; 0 if unknown
Nanos uptime();                  // the host's, in any time namespace, and with the time for which it slept
std::string boot_id();           // the same for all processes until the host restarts; empty if unknown
void sleep_for(Nanos duration);  // a signal may cut it short
void spin_once();                // one turn of a busy wait
void yield();
void nap_if_real_time();  // for some microseconds, since nothing else takes its core from such a thread
// How many cores this process may keep busy, by its affinity and its CPU limit. It may be seconds old.
int usable_cores() noexcept;
// Whether a CPU limit leaves this process fewer than `cores`, though it has more, or has stopped it in the last minutes. Likewise.
bool is_rationed_below(int cores) noexcept;
// How long the cores that this thread may use have been idle in all, since any fixed moment. It is slow.
std::optional<Nanos> idle_time() noexcept;

// A filter may kill for a system call that it does not expect, so those that only save time are left out under one.
bool has_call_filter();

// Hints for the calling thread, which do nothing unless it is a Thread. It is bound only to a core that it may use.
inline constexpr int no_core = -1;
bool bind_to_core(int core) noexcept;
void unbind() noexcept;
void lower_priority() noexcept;  // a little, and for good
// Takes a lower niceness and short time slices, so as to run soon after each wake. False without the privilege, or if the
// program was given a positive niceness. Threads that it starts inherit neither.
bool take_precedence() noexcept;
void drop_precedence() noexcept;

// The processor time that the tightest limit on this process allows in each of its periods, if that is under one
// core. It may be seconds old.
std::optional<Nanos> cpu_quota() noexcept;

// The bytes that the calling thread has had the disk read. Only a hint.
uint64_t bytes_from_disk() noexcept;

// Hints.
uint64_t memory_limit();  // the machine's, or the lowest of this process's control groups. It is slow
void prefer_huge_pages(void* memory, size_t size);
// For private memory that is about to be freed. If it is large, the system gets it back, whatever the allocator does.
void forget_memory(void* memory, size_t size) noexcept;
void make_huge_page(void* page, size_t size);  // now, and for every process that shares it. No byte changes

// Sleeps while `word` holds `expected`, for at most `timeout`. It may return early for no reason.
// A wake reaches only waiters whose `channels` share a bit with its own. It returns how many it woke.
inline constexpr uint32_t all_channels = ~uint32_t{0};
inline constexpr int all_waiters = INT32_MAX;
void futex_wait(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout,
                uint32_t channels = all_channels);
// The same, but once the process's first thread has ended it sleeps for a second at most.
void futex_rest(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout);
int futex_wake(const Atomic<uint32_t>& word, int waiters = all_waiters, uint32_t channels = all_channels);

uint64_t random_u64();  // unpredictable, and different in a forked child
// Different even in a machine that is restored with its memory, where the kernel's numbers can repeat.
uint64_t processor_random();

// For reports and hints only: a process id proves nothing across namespaces.
int process_id();
uint32_t thread_number();  // a process's threads get 0, 1, 2 and so on, as each first asks
int parent_process_id();   // it changes when the parent ends
std::string program_name();
std::string host_name();  // empty if unknown. A container has its own

struct ForeignProcess {
  uint32_t process_namespace;
  int id;        // there
  int local_id;  // here
};
std::vector<ForeignProcess> foreign_processes();  // those of other PID namespaces that this one may inspect

// Changes in the child of a fork, and only there.
uint64_t fork_count();

// Whether the process's first thread is known to have ended. The process then ends with its last thread.
bool main_thread_has_ended();
// Lets Thread know later that the calling thread has ended, and runs only destructors or exit handlers. False if it cannot.
bool watch_for_thread_end();
// Whether any thread but the caller is known that is not a Thread, of this copy of the library or another.
bool program_has_threads();

// Tells the calling thread from those of all processes, in any namespace, but for a rare chance.
uint64_t thread_tag();

// One pointer for each thread, null at first. It is api/running_body.cpp's.
void*& thread_pointer();

// One word for the whole process, 0 at first. It is handle/outcomes.cpp's.
std::atomic<uint64_t>& process_counter();
// The same, with a word for each key. Two keys may share one.
std::atomic<uint64_t>& process_mark(uint64_t key);

// Finds what this process last left under `key`, if that still lives. It leaves `successor` there first, unless that is null.
std::shared_ptr<void> process_object(std::pair<const void*, uint64_t> key,
                                     const std::shared_ptr<void>& successor);

// The process's Object for `key`. A new one takes its place if it is not `usable`. Threads that race may get one each.
template <class Object>
std::shared_ptr<Object> shared_in_process(uint64_t key, const auto& usable, const auto&... arguments) {
  static char kind;
  auto found = std::static_pointer_cast<Object>(process_object({&kind, key}, nullptr));
  if (found && usable(found)) return found;
  return std::static_pointer_cast<Object>(
      process_object({&kind, key}, std::make_shared<Object>(arguments...)));
}

// Runs `body` with all signals but faults blocked. Destruction by another thread waits for it to return.
class Thread {
 public:
  explicit Thread(std::function<void()> body);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Among the threads of one process. Never placed in shared memory.
class Mutex {
 public:
  void lock() {
    if (try_lock()) return;
    while (!state_.compare_exchange(unlocked, contended)) {
      state_.compare_exchange(locked, contended);
      futex_wait(state_, contended, second);
    }
  }
  bool try_lock() { return state_.compare_exchange(unlocked, locked); }
  // It sleeps once, so it may give up early. It leaves the mutex marked, in case it used up another's wake.
  bool try_lock_within(Nanos longest) {
    if (state_.compare_exchange(unlocked, contended)) return true;
    state_.compare_exchange(locked, contended);
    futex_wait(state_, contended, longest);
    state_.compare_exchange(locked, contended);
    return state_.compare_exchange(unlocked, contended);
  }
  void unlock() {
    if (state_.compare_exchange(locked, unlocked)) return;
    state_.store(unlocked);
    futex_wake(state_, 1);
  }

 private:
  static constexpr uint32_t unlocked = 0, locked = 1, contended = 2;
  Atomic<uint32_t> state_{};
};

}  // namespace wharf::platform
