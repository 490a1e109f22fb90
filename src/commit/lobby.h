// Where quick commits and batches wait for a busy turn: awake, and in the order of their coming.
//
// Those who keep up with the log read the very cache lines that the turn's holder is writing, and so slow it. Only the
// first few here do that, and the rest watch one word. The lobby is a hint, as the queue is (queue.h).
#pragma once

#include "shared/region.h"

namespace wharf {

// A place in it, for a scope.
class LobbyPlace {
 public:
  static constexpr uint64_t front_places = 3;

  explicit LobbyPlace(const Region& region);
  LobbyPlace(const LobbyPlace&) = delete;
  LobbyPlace& operator=(const LobbyPlace&) = delete;
  ~LobbyPlace();

  // It also returns once the lobby has stood still for `patience` for each place that this one is from the front.
  void await_front(platform::Nanos patience) const;

 private:
  LobbyState& state_;
  uint64_t ticket_;
  uint64_t forks_ = platform::fork_count();
};

}  // namespace wharf
