// Where wide commits wait for their try at the turn: asleep, and in the order of their coming.
//
// A crowd of them would otherwise spin for milliseconds each, on the processors that the turn's holder needs, and
// their rehearsals would go stale meanwhile. Only the first few are awake. The queue is a hint: whoever leaves lets
// the next ones in, past any who have stopped, and one who sees it stand still goes ahead anyway.
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

// A place in it, for a scope.
class QueuePlace {
 public:
  static constexpr uint64_t awake_max = 3;

  // Batches have a queue of their own. Theirs are short turns, so more must be awake to hide the time that waking takes.
  static constexpr uint64_t awake_batches_max = 6;

  explicit QueuePlace(const Region& region, bool is_batch = false);
  QueuePlace(const QueuePlace&) = delete;
  QueuePlace& operator=(const QueuePlace&) = delete;
  ~QueuePlace();

  bool is_at_front() const { return ticket_ < state_.left.load() + awake_; }
  void await_front(const Deadline& deadline) const;

 private:
  const Region& region_;
  QueueState& state_;
  uint64_t awake_;
  uint64_t ticket_;
  uint64_t forks_ = platform::fork_count();
};

}  // namespace wharf
