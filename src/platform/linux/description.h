// Open file descriptions. None of ours outlives its owner in a child, where it would keep the locks alive.
#pragma once

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <functional>
#include <mutex>

#include "platform/process.h"

namespace wharf::platform {

template <class Call>
auto uninterrupted(Call call) {
  for (;;) {
    const auto result = call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

std::mutex& fork_mutex();  // no thread forks while this is held

class Description {
 public:
  Description() = default;
  Description(const Description&) = delete;
  Description& operator=(const Description&) = delete;
  ~Description();

  // Takes the descriptor that `call` returns. False, with errno set, if there is none.
  bool open(const std::function<int()>& call);
  int descriptor() const { return descriptor_; }

  // Linux tells a description of a failed write-back once, but several Files may share one. So each keeps its
  // own count of the failures that it knows of. Returns the last error if there have been more, or else 0.
  int sync(uint64_t& failures_seen);
  uint64_t failures() const { return failures_; }

 private:
  int descriptor_ = -1;
  const uint64_t opened_in_ = fork_count();
  std::mutex sync_mutex_;
  std::atomic<uint64_t> failures_ = 0;
  int last_error_ = 0;
};

}  // namespace wharf::platform
