// Simulated processes and threads, which take turns on one real thread in virtual time.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "machine/fiber.h"
#include "machine/random.h"
#include "platform/process.h"

namespace wharf::sim {

using platform::microsecond;
using platform::millisecond;
using platform::Nanos;
using platform::second;

struct Process {
  int id = 0;
  bool alive = true;
  Nanos paused_until = 0;
  Nanos interrupted_at = 0;  // the last time that Options::interrupted said so
  int threads_started = 0;
  Nanos clock_offset = 0;  // as in a time namespace
  uint32_t container = 0;  // it can take the shared memory from a paused process only of the same one
  std::set<const char*> lost_pages;                                         // of its read-only mappings
  std::atomic<uint64_t> counter{};                                          // platform::process_counter
  std::atomic<uint64_t> mark{};                                             // platform::process_mark
  std::map<std::pair<const void*, uint64_t>, std::weak_ptr<void>> objects;  // platform::process_object
  std::multiset<void*> liveness_futexes;  // the words of those that it holds

  // Set by the workload, to tell whether a pause may hold others up.
  int exclusive_transactions = 0;
  bool opening = false;
  bool is_barred = false;  // from writing the database's files
  bool looks_on = false;   // its handle is an onlooker
  bool attached = false;   // from the end of an open to the start of the close
  Nanos attached_at = 0;

  // Set by its system calls.
  Nanos sync_lacked_space_at = 0;
  Nanos met_unstored_bytes_at = 0;  // it made a call, as an onlooker, while the cache had such bytes
  Nanos undo_met_damage_at = 0;
  Nanos found_all_paused_at = 0;  // all who had the shared memory, and in other containers
  std::vector<int> memories;      // the descriptors by which it has mapped the database's shared state
};

struct Thread {
  Process* process = nullptr;
  int id = 0;                  // within its process
  std::optional<Fiber> fiber;  // empty once it has ended
  Nanos asleep_until = 0;
  const void* awaited = nullptr;
  uint32_t channels = 0;
  uint64_t priority = 0;
  uint32_t steps_until_fault = 0;      // 0 unless a fault is aimed at it
  bool reads_for_checkpoint = false;   // an image, a bundle or a past, at the first try or the second
  bool failed_after_a_commit = false;  // its last call that failed
  void* pointer = nullptr;             // platform::thread_pointer
};

struct Schedule {
  // Uniform: a random thread gets each turn. By priority: the highest runs until it sleeps, and drops to
  // a new random priority when a turn ends, which finds orders that need one thread to fall far behind.
  bool by_priority = false;
  uint32_t turn_steps = 20;  // on average
};

class Scheduler {
 public:
  Scheduler(Schedule schedule, uint64_t seed) : schedule_(schedule), random_(seed) {}

  Process& add_process();
  Thread& add_thread(Process& process, std::function<void()> body);

  // Runs the threads until stop().
  void run();
  [[noreturn]] void stop();

  Nanos now() const { return now_; }
  Thread& thread() const { return *current_; }
  Process& process() const { return *current_->process; }
  std::deque<Process>& processes() { return processes_; }
  const std::deque<Process>& processes() const { return processes_; }

  // The calling thread works for this long, and may lose its turn.
  void spend(Nanos duration) {
    now_ += duration;
    if (--turn_steps_left_ <= 0 || now_ >= next_wake_) yield();
  }
  // Lets the scheduler choose again. It does not return if the caller's process has been killed.
  void yield() { current_->fiber->suspend(); }
  void sleep(Nanos duration) { wait(nullptr, duration); }
  void wait(const void* address, Nanos timeout, uint32_t channels = platform::all_channels);
  int wake(const void* address, int waiters, uint32_t channels = platform::all_channels);
  void join(const Thread& thread);

  // Ends a pause, and runs that process next, for a turn of this many steps.
  void resume_first(Process& process, int64_t steps);

 private:
  Thread* choose();
  void collect_runnable();

  Schedule schedule_;
  Random random_;
  std::deque<Process> processes_;
  std::deque<Thread> threads_;
  std::vector<Thread*> live_;
  std::vector<Thread*> runnable_;
  Thread* current_ = nullptr;
  Process* favoured_ = nullptr;
  int64_t favoured_steps_ = 0;
  int64_t turn_steps_left_ = 0;
  Nanos now_ = second;
  Nanos next_wake_ = 0;
  bool stopped_ = false;
};

}  // namespace wharf::sim
