// Real child processes for tests, and the means to watch them.
#pragma once

#include <chrono>
#include <functional>
#include <iostream>
#include <thread>

#include "support/process.h"
#include "support/shared_memory.h"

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

// Whether this process has failed an expectation. Test programs set it, in expectations.cpp.
inline bool (*has_failed_expectation)() = nullptr;

// A Process that also fails if its body fails an expectation.
class Child : public Process {
 public:
  explicit Child(const std::function<void()>& body)
      : Process([&] {
          body();
          if (has_failed_expectation != nullptr && has_failed_expectation())
            throw std::runtime_error("an expectation was not met");
        }) {}

  // Each waits for the child's next stop or its end.
  [[nodiscard]] bool stops() { return wait() && !has_ended(); }
  [[nodiscard]] bool is_killed() { return wait() && was_killed(); }
  [[nodiscard]] bool succeeds() { return wait() && has_succeeded(); }

 private:
  bool wait() {
    if (has_ended() || eventually([&] { return poll(); })) return true;
    std::cerr << "process " << id() << " neither stopped nor ended within " << patience.count() << " s\n";
    return false;
  }
};

}  // namespace wharf::test
