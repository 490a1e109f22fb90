// The kernel marks a robust futex when its thread ends, but a transaction may outlive the thread that began it.
// So the futex belongs to a thread that does nothing else. A robust pthread mutex would not do: it keeps pointers
// beside its word, and the shared memory may turn into garbage.
#include "platform/liveness_futex.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <csignal>
#include <list>
#include <mutex>
#include <sstream>

#include "base/fail.h"
#include "base/scope_exit.h"
#include "platform/linux/proc.h"
#include "platform/linux/uncancellable.h"
#include "platform/process.h"

namespace wharf::platform {

static_assert(LivenessFutex::cut == FUTEX_OWNER_DIED);

namespace {

// The kernel reads `list` if the thread ends meanwhile. `body` gets what a word on that list must hold.
void run_with_list(robust_list_head& list, const std::function<void(uint32_t tied)>& body) {
  const bool is_tied = syscall(SYS_set_robust_list, &list, sizeof list) == 0;
  const ScopeExit untie([]() noexcept { syscall(SYS_set_robust_list, nullptr, sizeof(robust_list_head)); });
  body(gettid() | (is_tied ? 0 : LivenessFutex::untied));
}

void run_on_liveness_futex(Atomic<uint32_t>& word, const std::function<void()>& body) {
  robust_list entry{};
  robust_list_head list{.list = {&entry},
                        .futex_offset = reinterpret_cast<char*>(&word) - reinterpret_cast<char*>(&entry)};
  entry.next = &list.list;
  run_with_list(list, [&](uint32_t tied) {
    const ScopeExit untie([&, before = word.load()]() noexcept { word.store(before); });
    word.store(tied);
    body();
  });
}

long memory_page_bytes() {
  return sysconf(_SC_PAGESIZE);
}

// Each entry of a list lies at the same distance from its word, and must not be in shared memory. So this maps the
// word's page again, just after a private one.
class Window {
 public:
  explicit Window(Atomic<uint32_t>& word) : word_(word) {
    const long size = memory_page_bytes(), address = std::bit_cast<long>(&word);
    void* const pages = mmap(nullptr, 2 * size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return;
    pages_ = static_cast<char*>(pages);
    if (syscall(SYS_mremap, address - address % size, 0L, size, MREMAP_MAYMOVE | MREMAP_FIXED,
                pages_ + size) != -1)
      entry_ = reinterpret_cast<robust_list*>(pages_ + address % size);
  }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window() {
    if (pages_ != nullptr) munmap(pages_, 2 * memory_page_bytes());
  }

  Atomic<uint32_t>& word() const { return word_; }
  robust_list* entry() const { return entry_; }  // null if the system refused

  void tie(uint32_t tied) const {
    word_.store(tied | (entry_ != nullptr ? 0 : LivenessFutex::untied));
    futex_wake(word_);
  }

 private:
  Atomic<uint32_t>& word_;
  char* pages_ = nullptr;
  robust_list* entry_ = nullptr;
};

}  // namespace

// The process may die at any instruction, so the list changes by one store.
struct LivenessFutexes::State {
  std::mutex mutex;
  std::list<Window> windows;
  robust_list_head list{.list = {&list.list}, .futex_offset = memory_page_bytes()};
  uint32_t tied = 0;  // while a thread carries them
};

LivenessFutexes::LivenessFutexes() : state_(new State) {}

LivenessFutexes::~LivenessFutexes() = default;

void LivenessFutexes::add(Atomic<uint32_t>& word) {
  const std::lock_guard lock(state_->mutex);
  const Window& window = state_->windows.emplace_back(word);
  if (robust_list* const entry = window.entry()) {
    entry->next = state_->list.list.next;
    std::atomic_ref(state_->list.list.next).store(entry);
  }
  if (state_->tied != 0) window.tie(state_->tied);
}

void LivenessFutexes::remove(Atomic<uint32_t>& word) noexcept {
  const std::lock_guard lock(state_->mutex);
  const auto window =
      std::ranges::find_if(state_->windows, [&](const Window& one) { return &one.word() == &word; });
  if (window == state_->windows.end()) return;
  word.store(LivenessFutex::untied);
  if (const robust_list* const entry = window->entry()) {
    robust_list* before = &state_->list.list;
    while (before->next != entry) before = before->next;
    std::atomic_ref(before->next).store(entry->next);
  }
  state_->windows.erase(window);
}

void LivenessFutexes::carry(const std::function<void()>& body) {
  const auto tie_all = [this](uint32_t tied) {
    const std::lock_guard lock(state_->mutex);
    state_->tied = tied;
    for (const Window& window : state_->windows) window.tie(tied != 0 ? tied : LivenessFutex::untied);
  };
  run_with_list(state_->list, [&](uint32_t tied) {
    const ScopeExit untie([&]() noexcept { tie_all(0); });
    tie_all(tied);
    body();
  });
}

struct LivenessFutex::State {
  // It leaves when it is not needed, so that it keeps alive no program that ends with its last thread.
  void run() {
    std::unique_lock lock(mutex);
    run_on_liveness_futex(word, [&] {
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

LivenessFutex::LivenessFutex(Atomic<uint32_t>& word) : state_(new State{word}) {}

LivenessFutex::~LivenessFutex() {
  const std::lock_guard lock(state_->mutex);
  state_->stopping = true;
  state_->changed.notify_all();
}

void LivenessFutex::hold() {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  ++state.holds;
  if (state.phase == State::running) return;
  if (state.phase == State::absent && succeeds([&] { state.thread.emplace([&state] { state.run(); }); }))
    state.phase = State::starting;
  const Uncancellable uncancellable;
  state.changed.wait(lock, [&] { return state.phase != State::starting; });
}

void LivenessFutex::release() noexcept {
  const std::lock_guard lock(state_->mutex);
  --state_->holds;
}

uint32_t process_namespace() {
  struct stat status {};
  return stat("/proc/self/ns/pid", &status) == 0 ? status.st_ino : 0;
}

// "/proc" may be another namespace's. The kernel escapes line ends in the program's name. A main thread that has ended
// says nothing of a dump, and the process's groups, which come first, may take most of a megabyte.
bool is_dumping_core(int process_id, uint32_t liveness_futex_word) {
  const uint32_t thread = liveness_futex_word & FUTEX_TID_MASK;
  std::string status = whole_proc_file(concat("/proc/", process_id, "/task/", thread, "/status").c_str());
  if (status.empty()) status = whole_proc_file(concat("/proc/", process_id, "/status").c_str());
  return status.find("\nCoreDumping:\t1") != std::string::npos &&
         start_of_proc_file("/proc/self/stat").starts_with(concat(getpid(), " "));
}

// Who made this process, which getppid forgets. A child of _Fork has its parent's, so it names the process too.
struct Birth {
  static inline std::atomic<int> forking, parent, child;
  static inline const int is_watched = pthread_atfork([] { forking = getpid(); }, nullptr,
                                                      [] {
                                                        parent = forking.load();
                                                        child = getpid();
                                                      });

  // A process sees no parent that is in another namespace.
  static bool was_left_by(int process_id) {
    return child == getpid() && parent == process_id && getppid() != process_id && getppid() != 0;
  }
};

// A first thread that has ended before the others shows as a zombie, and so says nothing.
std::optional<bool> is_paused(int process_id) {
  const std::string status = start_of_proc_file(concat("/proc/", process_id, "/stat").c_str());
  const size_t state = status.rfind(") ");
  if (state == std::string::npos || status[state + 2] == 'Z') return std::nullopt;
  if (status[state + 2] != 'T' && status[state + 2] != 't') return false;
  if (start_of_proc_file("/proc/self/stat").starts_with(concat(getpid(), " "))) return true;
  return std::nullopt;
}

// The flags are the seventh field after the program's name, which may hold anything.
bool is_running(int process_id) {
  constexpr uint64_t exiting = 4;
  if (Birth::was_left_by(process_id)) return false;
  const std::string status = start_of_proc_file(concat("/proc/", process_id, "/stat").c_str());
  if (status.empty()) return kill(process_id, 0) == 0 || errno == EPERM;
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string flags;
  for (int field = 0; field < 7; ++field) fields >> flags;
  return (std::strtoull(flags.c_str(), nullptr, 10) & exiting) == 0;
}

}  // namespace wharf::platform
