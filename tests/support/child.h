// Real child processes for tests, and the means to watch them.
#pragma once

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <functional>
#include <iostream>
#include <system_error>
#include <thread>

namespace wharf::test {

// How long to wait for something that must happen. It bounds liveness and says nothing of speed.
inline constexpr std::chrono::seconds patience{60};

[[nodiscard]] inline bool eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

[[noreturn]] inline void sleep_forever() {
  for (;;) pause();
}

// A T that processes forked later share with this one.
template <typename T>
class Shared {
 public:
  Shared() {
    void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    value_ = new (memory) T();
  }
  Shared(const Shared&) = delete;
  Shared& operator=(const Shared&) = delete;
  ~Shared() { munmap(value_, sizeof(T)); }

  T& operator*() const { return *value_; }
  T* operator->() const { return value_; }

 private:
  T* value_;
};

// Whether this process has failed an expectation. Test programs set it, in expectations.cpp.
inline bool (*has_failed_expectation)() = nullptr;

// Runs `body` in a forked process, which fails if it throws or fails an expectation. It dies with this
// object or this process.
class Child {
 public:
  explicit Child(const std::function<void()>& body) : id_((std::fflush(nullptr), fork())) {
    if (id_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (id_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const bool passed = passes(body);
    std::fflush(nullptr);
    _exit(passed ? 0 : 1);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() { kill(); }

  pid_t id() const { return id_; }

  void signal(int number) const {
    if (!ended_) ::kill(id_, number);
  }
  void resume() const { signal(SIGCONT); }
  // Returns once it is dead.
  void kill() {
    signal(SIGKILL);
    if (!ended_) waitpid(id_, &status_, 0);
    ended_ = true;
  }

  // Each waits for the child's next stop or its end.
  [[nodiscard]] bool stops() { return wait() && WIFSTOPPED(status_); }
  [[nodiscard]] bool is_killed() { return wait() && WIFSIGNALED(status_) && WTERMSIG(status_) == SIGKILL; }
  [[nodiscard]] bool succeeds() { return wait() && status_ == 0; }

 private:
  static bool passes(const std::function<void()>& body) noexcept {
    try {
      body();
    } catch (const std::exception& error) {
      std::cerr << "child failed: " << error.what() << '\n';
      return false;
    }
    return has_failed_expectation == nullptr || !has_failed_expectation();
  }

  bool wait() {
    if (ended_) return true;
    if (!eventually([&] { return waitpid(id_, &status_, WNOHANG | WUNTRACED) == id_; })) return false;
    ended_ = !WIFSTOPPED(status_);
    return true;
  }

  pid_t id_;
  int status_ = 0;
  bool ended_ = false;
};

}  // namespace wharf::test
