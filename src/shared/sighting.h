// The one way to ask whether a holder is stuck: watch a word that it changes as it makes progress, and time
// how long that stays the same. The watcher goes by its own clock, since processes need not agree on the
// time. The answer does not tell dead from paused or slow, so it decides who does work, never what is safe.
#pragma once

#include <algorithm>

#include "platform/process.h"

namespace wharf {

// Private to a process. Its threads may share one: a race then makes one answer too long or too short.
class Sighting {
 public:
  // How long ago this watcher first saw the word as it is now. 0 if it has changed since the last look.
  platform::Nanos unchanged_for(uint64_t word, platform::Nanos now) {
    if (word_plus_one_.get() != word + 1) {
      since_.set(now);
      word_plus_one_.set(word + 1);
    }
    return now - since();
  }

  platform::Nanos since() const { return static_cast<platform::Nanos>(since_.get()); }
  // Takes another watcher's word for it that the word of the last look was there by then.
  void backdate(platform::Nanos time) { since_.set(std::min(since(), time)); }

 private:
  platform::Counter word_plus_one_{};  // 0 before the first look
  platform::Counter since_{};
};

}  // namespace wharf
