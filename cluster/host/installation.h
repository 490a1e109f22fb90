// Puts a whole copy in place on a thread of its own, since that can take minutes. The relay's loop goes on meanwhile, and is shown
// the log as it was before.
#pragma once

#include <exception>
#include <functional>
#include <optional>

#include "platform/process.h"
#include "protocol/point.h"

namespace wharf::cluster {

class Installation {
 public:
  struct Log {
    Point last;
    uint64_t durable = 0;
    Point confirmed;
    Point lost_end;
  };

  Installation(const Log& before, std::function<void()> work)
      : before_(before), thread_(std::in_place, [this, work = std::move(work)] { run(work); }) {}

  const Log& before() const { return before_; }
  bool has_ended() const { return has_ended_.load() != 0; }
  // Waits for the end, and gives what the work threw.
  std::exception_ptr join() {
    thread_.reset();
    return failure_;
  }

 private:
  void run(const std::function<void()>& work) {
    try {
      work();
    } catch (const std::exception&) {
      failure_ = std::current_exception();
    }
    has_ended_.store(1);
  }

  const Log before_;
  std::exception_ptr failure_;
  platform::Atomic<uint32_t> has_ended_{};
  std::optional<platform::Thread> thread_;
};

}  // namespace wharf::cluster
