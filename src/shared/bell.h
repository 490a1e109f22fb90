// Sleeping until another process has news. Ringing a bell on which nobody sleeps makes no system call.
#pragma once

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
  void ring(uint32_t channels = platform::all_channels) const noexcept {
    const uint32_t cleared = channels == platform::all_channels ? has_sleepers : 0;
    uint32_t seen = word_.load();
    while (!word_.compare_exchange(seen, (seen & ~cleared) + 2)) seen = word_.load();
    if ((seen & has_sleepers) != 0) platform::futex_wake(word_, platform::all_waiters, channels);
  }

 private:
  static constexpr uint32_t has_sleepers = 1;

  BellState& word_;
};

}  // namespace wharf
