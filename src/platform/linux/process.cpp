#include "platform/process.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#if defined(__x86_64__)
#include <cpuid.h>
#endif

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <ctime>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>

#include "base/fail.h"
#include "platform/faults.h"
#include "platform/linux/affinity.h"
#include "platform/linux/clock.h"
#include "platform/linux/proc.h"
#include "platform/linux/signals_blocked.h"
#include "platform/linux/uncancellable.h"

namespace wharf::platform {
namespace {

constexpr std::string_view thread_name = "wharf:engine";

timespec to_timespec(Nanos time) {
  return {time / second, time % second};
}

// A word that is zero in each new child. The kernel clears it even in one that runs no fork handlers, such as
// that of _Fork or a bare clone. The handler is for where it cannot.
std::atomic<uint64_t>& word_cleared_by_fork() {
  static std::atomic<uint64_t>* const word = [] {
    static std::atomic<uint64_t> plain;
    pthread_atfork(nullptr, nullptr, [] { word_cleared_by_fork() = 0; });
    void* page = mmap(nullptr, sizeof plain, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (page == MAP_FAILED) return &plain;
    madvise(page, sizeof plain, MADV_WIPEONFORK);
    return static_cast<std::atomic<uint64_t>*>(page);
  }();
  return *word;
}
[[maybe_unused]] const uint64_t counted_before_any_fork = fork_count();

bool is_first_thread() {
  return gettid() == getpid();
}

thread_local bool thread_has_ended = false;

// The first thread wakes those who rest as it ends, if it has ever started a Thread. Otherwise they keep looking.
struct MainThread {
  static void watch_if_current() {
    if (is_first_thread() && watch_for_thread_end()) runs_in = fork_count();
  }

  static void on_end() {
    runs_in = 0;
    for (const auto& word : resters) {
      if (const Atomic<uint32_t>* const rester = word) futex_wake(*rester);
    }
  }

  static inline std::atomic<uint64_t> runs_in;  // the fork_count of the process
  static inline std::array<std::atomic<const Atomic<uint32_t>*>, 16> resters;
};

void on_thread_end(void* /*value*/) {
  thread_has_ended = true;
  if (is_first_thread()) MainThread::on_end();
}

// The C library calls `exit` on the last thread that ends. Were that to start another, it would call `exit` again as that
// one ended, and so cut the exit handlers short.
bool may_be_exiting_as_last_thread() {
  return thread_has_ended && (is_first_thread() || main_thread_has_ended());
}

}  // namespace

bool watch_for_thread_end() {
  static const std::optional<pthread_key_t> key = []() -> std::optional<pthread_key_t> {
    pthread_key_t made{};
    return pthread_key_create(&made, on_thread_end) == 0 ? std::optional(made) : std::nullopt;
  }();
  return key && pthread_setspecific(*key, &key) == 0;
}

Nanos now() {
  return read_clock(CLOCK_MONOTONIC);
}

void sleep_for(Nanos duration) {
  const timespec time = to_timespec(duration);
  const Uncancellable uncancellable;
  nanosleep(&time, nullptr);
}

void spin_once() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

void yield() {
  sched_yield();
}

void prefer_huge_pages(void* memory, size_t size) {
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  if (std::align(page_bytes, page_bytes, memory, size) != nullptr)
    madvise(memory, size - size % page_bytes, MADV_HUGEPAGE);
}

void forget_memory(void* memory, size_t size) noexcept {
  constexpr size_t large_bytes = 64 << 10;
  if (size < large_bytes) return;
  const size_t page_bytes = sysconf(_SC_PAGESIZE), before = -reinterpret_cast<uintptr_t>(memory) % page_bytes;
  madvise(static_cast<char*>(memory) + before, (size - before) / page_bytes * page_bytes, MADV_DONTNEED);
}

// The kernel leaves alone a range that has no page yet.
void make_huge_page(void* page, size_t size) {
  constexpr int populate_write = 23, collapse = 25;  // which older headers lack
  madvise(page, 1, populate_write);
  madvise(page, size, collapse);
}

void futex_wait(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout, uint32_t channels) {
  const timespec until = to_timespec(now() + timeout);
  syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, expected, &until, nullptr, channels);
}

void futex_rest(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout) {
  if (timeout <= second) return futex_wait(word, expected, timeout);
  for (auto& rester : MainThread::resters) {
    if (const Atomic<uint32_t>* none = nullptr; !rester.compare_exchange_strong(none, &word)) continue;
    futex_wait(word, expected, MainThread::runs_in == fork_count() ? timeout : second);
    rester = nullptr;
    return;
  }
  futex_wait(word, expected, second);
}

int futex_wake(const Atomic<uint32_t>& word, int waiters, uint32_t channels) {
  return static_cast<int>(syscall(SYS_futex, &word, FUTEX_WAKE_BITSET, waiters, nullptr, nullptr, channels));
}

uint64_t random_u64() {
  uint64_t value = 0;
  const Uncancellable uncancellable;
  if (getentropy(&value, sizeof value) != 0) {
    fail(Errc::io, "getentropy", std::generic_category().message(errno));
  }
  return value;
}

// A processor with no such instruction, or one that keeps failing, leaves the kernel's numbers and the clock's jitter.
uint64_t processor_random() {
  constexpr int tries_max = 10;
  uint64_t value = 0;
  bool is_drawn = false;
#if defined(__x86_64__)
  static std::atomic<uint32_t> features;  // a hypervisor takes tens of microseconds to tell them
  if (uint32_t found = 0, other = 0; features == 0 && __get_cpuid(1, &other, &other, &found, &other) != 0)
    features = found;
  for (int left = (features & bit_RDRND) != 0 ? tries_max : 0; left > 0 && !is_drawn; --left)
    asm volatile("rdrand %0" : "=r"(value), "=@ccc"(is_drawn));
#elif defined(__aarch64__)
  for (int left = (getauxval(AT_HWCAP2) & HWCAP2_RNG) != 0 ? tries_max : 0; left > 0 && !is_drawn; --left)
    asm volatile("mrs %0, s3_3_c2_c4_0" : "=r"(value), "=@ccne"(is_drawn));
#endif
  return (is_drawn ? value : random_u64()) ^ static_cast<uint64_t>(uptime());
}

uint64_t bytes_from_disk() noexcept {
  constexpr uint64_t block_bytes = 512;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * block_bytes;
}

uint32_t thread_number() {
  static std::atomic<uint32_t> given;
  static thread_local const uint32_t number = given++;
  return number;
}

int process_id() {
  return getpid();
}

int parent_process_id() {
  return getppid();
}

std::string program_name() {
  return program_invocation_short_name;
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  return gethostname(name.data(), name.size()) == 0 ? name.data() : "";
}

uint64_t fork_count() {
  static std::atomic<uint64_t> last;  // inherited, so a child's count is above all its ancestors'
  std::atomic<uint64_t>& current = word_cleared_by_fork();
  if (uint64_t none = 0; current.load(std::memory_order_relaxed) == 0)
    current.compare_exchange_strong(none, ++last);
  return current.load(std::memory_order_relaxed);
}

// The C library gives each thread a robust list, and the kernel takes it away as the thread ends.
bool main_thread_has_ended() {
  void* list = nullptr;
  size_t size = 0;
  if (syscall(SYS_get_robust_list, getpid(), &list, &size) == 0) return list == nullptr;
  // A filter refuses that call. The state follows the program's name, which may hold anything.
  const std::string status = start_of_proc_file("/proc/self/stat");
  const size_t name_end = status.rfind(')');
  return name_end != std::string::npos && status.compare(name_end, 3, ") Z") == 0;
}

bool program_has_threads() {
  std::vector<Path> threads;
  if (caught([&] { threads = neighbours_of("/proc/self/task/"); }, Errc::io)) return false;
  const std::string own_status = start_of_proc_file("/proc/thread-self/stat");
  return std::ranges::any_of(threads, [&](const Path& thread) {
    if (thread.name().starts_with('.') || own_status.starts_with(concat(thread.name(), " "))) return false;
    const std::string status = start_of_proc_file((thread.text() + "/stat").c_str());
    const size_t name_end = status.rfind(')');
    return name_end != std::string::npos && status.compare(name_end, 3, ") Z") != 0 &&
           !std::string_view(status).substr(0, name_end).ends_with(thread_name);
  });
}

uint64_t thread_tag() {
  thread_local uint64_t tag = 0, drawn_in = 0;
  if (const uint64_t process = fork_count(); drawn_in != process) {
    tag = random_u64();
    drawn_in = process;
  }
  return tag;
}

void*& thread_pointer() {
  thread_local void* pointer = nullptr;
  return pointer;
}

std::atomic<uint64_t>& process_counter() {
  static std::atomic<uint64_t> counter;
  return counter;
}

std::atomic<uint64_t>& process_mark(uint64_t key) {
  static std::array<std::atomic<uint64_t>, 1021> marks;
  return marks[key % marks.size()];
}

// A child of _Fork may find the mutex held, and so has its own.
std::shared_ptr<void> process_object(std::pair<const void*, uint64_t> key,
                                     const std::shared_ptr<void>& successor) {
  struct Objects {
    explicit Objects(const Objects* parents) : inherited(parents) {}

    const Objects* inherited;  // none is ever destroyed: handles may outlive static destructors
    uint64_t forks = fork_count();
    std::mutex mutex;
    std::map<decltype(key), std::weak_ptr<void>> by_key;
  };
  static std::atomic<Objects*> current;
  Objects* objects = current;
  if (objects == nullptr || objects->forks != fork_count()) {
    auto fresh = std::make_unique<Objects>(objects);
    if (current.compare_exchange_strong(objects, fresh.get())) objects = fresh.release();
  }
  const std::lock_guard lock(objects->mutex);
  if (successor) {
    std::erase_if(objects->by_key, [](const auto& entry) { return entry.second.expired(); });
    objects->by_key[key] = successor;
  }
  return objects->by_key[key].lock();
}

struct Thread::State {
  // Returns an error number.
  int start(const std::optional<cpu_set_t>& cores) {
    pthread_attr_t attributes;
    if (cores) {
      pthread_attr_init(&attributes);
      pthread_attr_setaffinity_np(&attributes, sizeof *cores, &*cores);
    }
    const int error = pthread_create(&thread, cores ? &attributes : nullptr, run, &body);
    if (cores) pthread_attr_destroy(&attributes);
    return error;
  }

  static void* run(void* body) noexcept {
    expect_faults();
    prctl(PR_SET_NAME, thread_name.data());
    allow_binding();
    (*static_cast<std::function<void()>*>(body))();
    return nullptr;
  }

  std::function<void()> body;
  pthread_t thread{};
};

Thread::Thread(std::function<void()> body) : state_(new State{std::move(body)}) {
  if (may_be_exiting_as_last_thread())
    fail(Errc::io, "wharf", "cannot start a thread, since the program's own have ended");
  MainThread::watch_if_current();
  const SignalsBlocked blocked;
  if (const std::optional<cpu_set_t> cores = cores_away_from_real_time(); cores && state_->start(cores) == 0)
    return;
  if (const int error = state_->start(std::nullopt)) {
    fail(Errc::io, "wharf", "cannot start a thread: ", std::generic_category().message(error),
         "; raise the limit on processes");
  }
}

// The process's last thread runs its exit handlers, which may close a database.
Thread::~Thread() {
  if (pthread_equal(state_->thread, pthread_self()) != 0) {
    pthread_detach(state_->thread);
    return;
  }
  const Uncancellable uncancellable;
  pthread_join(state_->thread, nullptr);
}

}  // namespace wharf::platform
