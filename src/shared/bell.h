// Sleeping until another process has news. Ringing a bell on which nobody sleeps makes no system call.
#pragma once

#include <algorithm>

#include "platform/process.h"
#include "shared/state/node.h"

namespace wharf {

class Bell {
 public:
  explicit Bell(BellState& word) : word_(word) {}

  // Read this before looking for the news, and pass it to `wait`.
  uint32_t signal() const { return word_.load() & ~has_sleepers; }
  void wait(uint32_t signal, platform::Nanos longest, uint32_t channels = platform::all_channels) const {
    word_.compare_exchange(signal, signal | has_sleepers);
    platform::futex_wait(word_, signal | has_sleepers, longest, channels);
  }
  void ring() const noexcept { ring_and_count(); }
  int ring_and_count() const noexcept {  // those whom it has woken
    uint32_t seen = word_.load();
    while (!word_.compare_exchange(seen, (seen & ~has_sleepers) + 2)) seen = word_.load();
    return (seen & has_sleepers) != 0 ? std::max(platform::futex_wake(word_), 0) : 0;
  }
  // Wakes at most that many, and returns how many it did.
  int ring_for(int sleepers, uint32_t channels) const noexcept {
    return (word_.fetch_add(2) & has_sleepers) != 0
               ? std::max(platform::futex_wake(word_, sleepers, channels), 0)
               : 0;
  }

 private:
  static constexpr uint32_t has_sleepers = 1;

  BellState& word_;
};

}  // namespace wharf
