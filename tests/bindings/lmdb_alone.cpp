// A program on a machine that has the drop-in and no real LMDB. Like Baloo, it deletes what it cannot open.
// With HAS_UPSTREAM_LMDB set, there is one that is called plain liblmdb.so.
// With EXITS_BESIDE_FORK set, it calls exit while another thread is in fork.
// With EXITS_INSIDE_FORK set, a signal handler calls exit while its own thread is in fork.
// With EXITS_INSIDE_MALLOC set, it does so while the allocator is locked. LOGS_TO then names a file for a fresh stderr.
// Usage: FOLDER FLAGS
#include <dlfcn.h>
#include <lmdb.h>
#include <malloc.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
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

// malloc_stats holds that lock while it writes, so a broken pipe brings the signal just then.
static void exit_inside_malloc() {
  std::thread([] {}).join();  // or malloc would take no lock
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || close(ends[0]) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  static std::FILE* const fresh_log =
      std::getenv("LOGS_TO") != nullptr ? std::fopen(std::getenv("LOGS_TO"), "w") : stderr;
  signal(SIGPIPE, [](int /*signal*/) {
    stderr = fresh_log;
    std::exit(0);
  });
  alarm(30);
  malloc_stats();
  _exit(1);
}

int main(int count, char** words) {
  register_at_fork(delay_fork, nullptr, nullptr, nullptr);
  MDB_env* env = nullptr;
  if (count != 3 || mdb_env_create(&env) != 0) return 2;
  if (mdb_env_open(env, words[1], std::stoul(words[2]), 0600) != 0) std::filesystem::remove_all(words[1]);
  if (std::getenv("EXITS_BESIDE_FORK") != nullptr) exit_beside_fork();
  if (std::getenv("EXITS_INSIDE_FORK") != nullptr) exit_inside_fork();
  if (std::getenv("EXITS_INSIDE_MALLOC") != nullptr) exit_inside_malloc();
  mdb_env_close(env);
}
