// GCC 12's sanitizers do not lock their allocators around fork, so a child hangs if another thread was inside
// one. Under them, a fork therefore first parks every other thread at a point outside the sanitizer's code.
#if (defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)) && defined(__x86_64__)

#include <link.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sanitizer/common_interface_defs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <filesystem>
#include <set>
#include <string>

// What parks a thread must not enter the sanitizer itself.
#define UNSANITIZED __attribute__((no_sanitize("address", "thread", "undefined")))

namespace wharf::test {
namespace {

// The engine's threads block every signal that they can. This is glibc's own for setuid, which they cannot.
// Its handler ignores one that was queued.
constexpr int park_signal = 33;
constexpr timespec parking_max{.tv_sec = 20};  // a parked thread may hold a lock that fork itself needs
constexpr timespec between_looks{.tv_nsec = 1'000'000};
constexpr int looks_max = 20'000;

struct KernelAction {
  void (*handler)(int, siginfo_t*, void*);
  uint64_t flags, restorer, mask;
};

pthread_mutex_t one_fork = PTHREAD_MUTEX_INITIALIZER;
dl_find_object sanitizer, program;
int asked;  // the thread that is to park next, which clears this
int looks;  // for it, so far
int forks;
int first_process;

UNSANITIZED bool lies_in(const dl_find_object& object, const void* code) {
  return code >= object.dlfo_map_start && code < object.dlfo_map_end;
}

// The sanitizer calls the C library with its locks held, but not to sleep. It may hold one lock as it waits for
// another, unless that is the forking thread's, which shows in a wait that lasts.
UNSANITIZED bool may_hold_a_lock(const greg_t* registers) {
  constexpr uint16_t system_call = 0x050f;
  const auto* code = reinterpret_cast<const uint16_t*>(registers[REG_RIP]);
  if (lies_in(program, code)) return false;
  if (registers[REG_RAX] == -EINTR && code[-1] == system_call) return false;
  const bool will_restart = code[0] == system_call;
  return !will_restart || (lies_in(sanitizer, code) && (registers[REG_RAX] != SYS_futex ||
                                                        __atomic_load_n(&looks, __ATOMIC_SEQ_CST) < 100));
}

UNSANITIZED void park_if_asked() {
  const int before = __atomic_load_n(&forks, __ATOMIC_SEQ_CST);
  int thread = __atomic_load_n(&asked, __ATOMIC_SEQ_CST);
  if (thread == 0 || thread != gettid() ||
      !__atomic_compare_exchange_n(&asked, &thread, 0, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST))
    return;
  const int saved = errno;
  syscall(SYS_futex, &asked, FUTEX_WAKE_PRIVATE, 1);
  while (syscall(SYS_futex, &forks, FUTEX_WAIT_PRIVATE, before, &parking_max) == 0 || errno == EINTR) {
  }
  errno = saved;
}

UNSANITIZED void on_signal(int /*signal*/, siginfo_t* /*info*/, void* context) {
  if (!may_hold_a_lock(static_cast<ucontext_t*>(context)->uc_mcontext.gregs)) park_if_asked();
}

// Returns when it is parked, or has ended.
UNSANITIZED void park_thread(int thread) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  __atomic_store_n(&asked, thread, __ATOMIC_SEQ_CST);
  for (int look = 0; look < looks_max && __atomic_load_n(&asked, __ATOMIC_SEQ_CST) != 0; ++look) {
    __atomic_store_n(&looks, look, __ATOMIC_SEQ_CST);
    if (syscall(SYS_rt_tgsigqueueinfo, getpid(), thread, park_signal, &info) != 0 && errno == ESRCH) break;
    syscall(SYS_futex, &asked, FUTEX_WAIT_PRIVATE, thread, &between_looks);
  }
  __atomic_store_n(&asked, 0, __ATOMIC_SEQ_CST);
}

void park_other_threads() {
  pthread_mutex_lock(&one_fork);
  KernelAction theirs{};
  syscall(SYS_rt_sigaction, park_signal, nullptr, &theirs, sizeof theirs.mask);
  if (theirs.handler == nullptr) return;  // no thread has ever started
  _dl_find_object(reinterpret_cast<void*>(&__sanitizer_print_stack_trace), &sanitizer);
  _dl_find_object(&program, &program);
  KernelAction ours = theirs;
  ours.handler = on_signal;
  syscall(SYS_rt_sigaction, park_signal, &ours, nullptr, sizeof ours.mask);
  std::set<int> seen{gettid()};
  for (size_t before = 0; before != seen.size();) {  // one may have started another
    before = seen.size();
    std::error_code gone;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", gone)) {
      if (const int thread = std::stoi(task.path().filename()); seen.insert(thread).second)
        park_thread(thread);
    }
  }
  syscall(SYS_rt_sigaction, park_signal, &theirs, nullptr, sizeof theirs.mask);
}

UNSANITIZED void release_other_threads() {
  __atomic_add_fetch(&forks, 1, __ATOMIC_SEQ_CST);
  syscall(SYS_futex, &forks, FUTEX_WAKE_PRIVATE, INT_MAX);
  pthread_mutex_unlock(&one_fork);
}

// Before any library's constructor. Those who register later prepare earlier, so no thread is parked with a lock
// that they need.
UNSANITIZED void register_first() {
  first_process = getpid();
  pthread_atfork(park_other_threads, release_other_threads, release_other_threads);
}
[[gnu::section(".preinit_array"), gnu::used]] void (*const registration)() = register_first;

}  // namespace
}  // namespace wharf::test

// A thread that does little but allocate is seldom found outside the sanitizer, which calls this with no lock.
extern "C" UNSANITIZED void __sanitizer_malloc_hook(const volatile void* /*block*/, size_t /*bytes*/) {
  wharf::test::park_if_asked();
}

// A child inherits what its parent's background threads were using, but not their stacks, which alone point to it.
extern "C" UNSANITIZED const char* __lsan_default_suppressions() {
  return getpid() != wharf::test::first_process ? "leak:wharf::Worker::step" : "";
}

#endif
