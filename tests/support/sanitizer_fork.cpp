// GCC 12's AddressSanitizer does not lock its allocator around fork, so a child hangs if another thread was
// inside it. Its ThreadSanitizer does not support a fork beside running threads at all. Under either, a fork
// therefore first waits a moment for the other threads to fall asleep.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)

#include <pthread.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace wharf::test {
namespace {

constexpr int looks_max = 100;
constexpr useconds_t look_interval_us = 3000;  // longer than the naps of a thread that has work

// Changes whenever another thread runs.
std::string activity_of_other_threads() {
  std::string activity;
  std::error_code gone;
  for (const auto& task : std::filesystem::directory_iterator("/proc/thread-self/..", gone)) {
    if (std::filesystem::equivalent(task, "/proc/thread-self", gone)) continue;
    std::ifstream status(task.path() / "status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("State:") || line.find("ctxt_switches") != std::string::npos) activity += line;
    }
  }
  return activity;
}

void await_sleeping_threads() {
  std::string before = activity_of_other_threads();
  for (int look = 0; look < looks_max && !before.empty(); ++look) {
    usleep(look_interval_us);
    const std::string now = activity_of_other_threads();
    if (now == before && now.find("(running)") == std::string::npos) return;
    before = now;
  }
}

[[maybe_unused]] const int registered = pthread_atfork(await_sleeping_threads, nullptr, nullptr);

}  // namespace
}  // namespace wharf::test

#endif
