// The kernel marks a robust futex when its thread ends, but a transaction may outlive the thread that began it.
// So the futex belongs to a thread that does nothing else. A robust pthread mutex would not do: it keeps pointers
// beside its word, and the shared memory may turn into garbage.
#include "platform/lifeline.h"

#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <sstream>

#include "base/fail.h"
#include "base/scope_exit.h"
#include "platform/linux/proc.h"
#include "platform/linux/uncancellable.h"
#include "platform/process.h"

namespace wharf::platform {

static_assert(Lifeline::cut == FUTEX_OWNER_DIED);

void run_on_lifeline(Atomic<uint32_t>& word, const std::function<void()>& body) {
  // The kernel reads these two if the thread ends.
  robust_list entry{};
  robust_list_head list{.list = {&entry},
                        .futex_offset = reinterpret_cast<char*>(&word) - reinterpret_cast<char*>(&entry)};
  entry.next = &list.list;
  const bool is_tied = syscall(SYS_set_robust_list, &list, sizeof list) == 0;
  const ScopeExit untie([&, before = word.load()]() noexcept {
    word.store(before);
    syscall(SYS_set_robust_list, nullptr, sizeof list);
  });
  word.store(gettid() | (is_tied ? 0 : Lifeline::untied));
  futex_wake(word);
  body();
}

struct Lifeline::State {
  // It leaves when it is not needed, so that it keeps alive no program that ends with its last thread.
  void run() {
    std::unique_lock lock(mutex);
    run_on_lifeline(word, [&] {
      phase = running;
      changed.notify_all();
      while (!changed.wait_for(lock, std::chrono::seconds(1), [&] { return stopping; }) && holds != 0) {
      }
    });
    phase = absent;
  }

  Atomic<uint32_t>& word;
  std::mutex mutex;
  std::condition_variable changed;
  enum { absent, starting, running } phase = absent;
  uint32_t holds = 0;
  bool stopping = false;
  std::optional<Thread> thread;
};

Lifeline::Lifeline(Atomic<uint32_t>& word) : state_(new State{word}) {}

Lifeline::~Lifeline() {
  const std::lock_guard lock(state_->mutex);
  state_->stopping = true;
  state_->changed.notify_all();
}

void Lifeline::hold() {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  ++state.holds;
  if (state.phase == State::running) return;
  if (state.phase == State::absent && succeeds([&] { state.thread.emplace([&state] { state.run(); }); }))
    state.phase = State::starting;
  const Uncancellable uncancellable;
  state.changed.wait(lock, [&] { return state.phase != State::starting; });
}

void Lifeline::release() noexcept {
  const std::lock_guard lock(state_->mutex);
  --state_->holds;
}

uint32_t process_namespace() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

// "/proc" may be another namespace's. The kernel escapes line ends in the program's name. A main thread that has ended
// says nothing of a dump, and the process's groups, which come first, may take most of a megabyte.
bool is_dumping_core(int process_id, uint32_t lifeline_word) {
  const uint32_t thread = lifeline_word & FUTEX_TID_MASK;
  std::string status = whole_proc_file(concat("/proc/", process_id, "/task/", thread, "/status").c_str());
  if (status.empty()) status = whole_proc_file(concat("/proc/", process_id, "/status").c_str());
  return status.find("\nCoreDumping:\t1") != std::string::npos &&
         start_of_proc_file("/proc/self/stat").starts_with(concat(getpid(), " "));
}

// The flags are the seventh field after the program's name, which may hold anything.
bool is_running(int process_id) {
  constexpr uint64_t exiting = 4;
  const std::string status = start_of_proc_file(concat("/proc/", process_id, "/stat").c_str());
  if (status.empty()) return kill(process_id, 0) == 0 || errno == EPERM;
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string flags;
  for (int field = 0; field < 7; ++field) fields >> flags;
  return (std::strtoull(flags.c_str(), nullptr, 10) & exiting) == 0;
}

}  // namespace wharf::platform
