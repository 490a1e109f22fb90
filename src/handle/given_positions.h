// The positions that a handle has given to its caller.
//
// A position is only a number, and another history may have given out the same one. A handle sees one history all its life, so
// a number that it never gave out was kept from elsewhere, and a watch must not sleep on it (ops/watch/watch.cpp).
#pragma once

#include <optional>
#include <vector>

#include "log/log.h"
#include "wharf/stats.h"

namespace wharf {

// Thread-safe.
class GivenPositions {
 public:
  // Names the rows that a watch is about. The answer to a doubtful position serves only watches of the same rows, since other
  // watchers may have kept the same number, and must each be told.
  using Audience = uint64_t;
  static constexpr Audience everyone = 0;

  explicit GivenPositions(const Log& log) : log_(log) {}

  // It forgets those that a checkpoint has passed, from which a change is possible anyway.
  void add(Position position, Audience audience = everyone) noexcept;
  // `everyone` or else `audience`, if the position was given to either.
  std::optional<Audience> find(Position position, Audience audience);

 private:
  using Given = std::pair<Position, Audience>;
  static constexpr size_t prune_at_min = 256;

  const Log& log_;
  platform::Mutex mutex_;
  std::vector<Given> given_;  // in order
  size_t prune_at_ = prune_at_min;
};

}  // namespace wharf
