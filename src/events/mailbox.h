#pragma once

#include <list>
#include <unordered_map>

#include "platform/process.h"
#include "platform/ready_flag.h"
#include "wharf/events.h"

namespace wharf::events {

// The waits of one Notifier, from their beginning until their events are taken. Thread-safe.
class Mailbox {
 public:
  explicit Mailbox(const std::string& path) : flag_(path) {}

  int descriptor() const { return flag_.descriptor(); }
  uint64_t open_wait();
  void end_wait(Event event) noexcept;  // unless it was cancelled
  void cancel(uint64_t wait) noexcept;
  std::optional<Event> take();

 private:
  // Each event is made as its wait begins, so that ending one needs no memory.
  struct Wait {
    std::list<Event>::iterator event;
    bool has_ended = false;
  };

  void remove(std::unordered_map<uint64_t, Wait>::iterator wait) noexcept;

  platform::ReadyFlag flag_;  // raised while `ended_` has any
  platform::Mutex mutex_;
  uint64_t last_wait_ = 0;
  std::unordered_map<uint64_t, Wait> waits_;
  std::list<Event> open_;
  std::list<Event> ended_;  // oldest first
};

}  // namespace wharf::events
