// A program on a machine that has the drop-in and no real LMDB. Like Baloo, it deletes what it cannot open.
// With HAS_UPSTREAM_LMDB set, there is one that is called plain liblmdb.so.
// With EXITS_INSIDE_MALLOC set, a signal handler calls exit while the allocator is locked.
// With EXITS_BESIDE_FORK set, it calls exit while another thread is in fork.
// With EXITS_INSIDE_FORK set, a signal handler calls exit while its own thread is in fork.
// With EXITS_AFTER_WILD_JUMP set to a handler's flags, that handler of SIGSEGV calls exit.
// With HAS_FRAGMENTED_HEAP set, a walk of the heap takes two seconds.
// Usage: FOLDER FLAGS
#include <dlfcn.h>
#include <lmdb.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <string>
#include <thread>

// It takes the place of the C library's.
extern "C" [[gnu::visibility("default")]] void* dlopen(const char* file, int mode) noexcept {
  if (std::getenv("HAS_UPSTREAM_LMDB") == nullptr ||
      (file != nullptr && !std::string_view(file).ends_with(".so")))
    return nullptr;
  return reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_NEXT, "dlopen"))(file, mode);
}

#if __GLIBC_PREREQ(2, 33)
static const auto real_mallinfo2 = reinterpret_cast<struct mallinfo2 (*)()>(dlsym(RTLD_NEXT, "mallinfo2"));

extern "C" [[gnu::visibility("default")]] struct mallinfo2 mallinfo2() noexcept {
  timespec used{};
  while (std::getenv("HAS_FRAGMENTED_HEAP") != nullptr && used.tv_sec < 2)
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return real_mallinfo2();
}
#endif

static void exit_after_wild_jump(int flags) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { std::exit(0); };
  action.sa_flags = flags;
  sigaction(SIGSEGV, &action, nullptr);
  reinterpret_cast<void (*)()>(mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))();
}

// malloc_stats holds that lock while it writes, so a broken pipe brings the signal just then.
static void exit_inside_malloc() {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || close(ends[0]) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  signal(SIGPIPE, [](int /*signal*/) { std::exit(0); });
  alarm(30);
  malloc_stats();
  _exit(1);
}

extern "C" int register_at_fork(void (*before)(), void (*in_parent)(), void (*in_child)(),
                                void* library) __asm__("__register_atfork");
static std::atomic<bool> is_forking;

// It is registered first, so it runs after the drop-in's handler.
static void delay_fork() {
  if (std::getenv("EXITS_INSIDE_FORK") != nullptr) raise(SIGTERM);
  is_forking = true;
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
}

static void exit_beside_fork() {
  alarm(30);
  std::thread([] {
    if (fork() == 0) _exit(0);
  }).detach();
  while (!is_forking) std::this_thread::yield();
  std::exit(0);
}

static void exit_inside_fork() {
  signal(SIGTERM, [](int /*signal*/) { std::exit(0); });
  alarm(30);
  _exit(fork() < 0 ? 2 : 1);
}

int main(int count, char** words) {
  register_at_fork(delay_fork, nullptr, nullptr, nullptr);
  MDB_env* env = nullptr;
  if (count != 3 || mdb_env_create(&env) != 0) return 2;
  if (mdb_env_open(env, words[1], std::stoul(words[2]), 0600) != 0) std::filesystem::remove_all(words[1]);
  if (std::getenv("EXITS_INSIDE_MALLOC") != nullptr) exit_inside_malloc();
  if (std::getenv("EXITS_BESIDE_FORK") != nullptr) exit_beside_fork();
  if (std::getenv("EXITS_INSIDE_FORK") != nullptr) exit_inside_fork();
  if (const char* flags = std::getenv("EXITS_AFTER_WILD_JUMP")) exit_after_wild_jump(std::stoi(flags));
  mdb_env_close(env);
}
