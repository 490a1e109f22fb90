// Keeps a crowd from committing all at once. If thousands were runnable, whoever flushes, zeroes or checkpoints for them would get no
// core, and would be taken for paused. And together they would outrun any delay of commit/throttle.h. So each takes a ticket, and sleeps
// until few enough of those before it are still building their commits.
//
// If thousands take turns, each comes to its commit with cold caches, and that more than doubles its cost. So while the queues are long,
// a lane that commits without a pause is admitted for a *stint* of several commits, and fewer such lanes are admitted at once. They have
// a queue of their own, so that one who commits now and then does not wait for their stints (journal/crowds-that-wait.md).
#pragma once

#include "commit/ticket_queue.h"

namespace wharf {

// One lane's dealings with those queues.
class Admission {
 public:
  static constexpr uint32_t crowd_slots_min = 128;
  static constexpr uint64_t waiters_per_commit = 128;  // of a stint
  static constexpr uint64_t stint_commits_max = 16;
  // On a quick disk. More would all be woken at once, and take the cores from their next flusher.
  static constexpr uint64_t unflushed_per_core = 128;

  explicit Admission(const Region& region)
      : region_(region),
        single_(region, region->admission.single),
        for_stints_(region, region->admission.for_stints) {}

  // Whether the caller must then call `await`. It takes no ticket unless the session has a crowd, nor within a stint.
  [[nodiscard]] bool enter(bool may_have_stint = true);
  void await(const Deadline& deadline);
  void leave() noexcept;  // it need not have entered
  void
  note_ordered() noexcept;  // it leaves, unless so many commits are unflushed that it should keep others out until its own is
  void note_return() noexcept;  // from the wait for a flush, which is no pause of the lane's

 private:
  const Region& region_;
  TicketQueue single_, for_stints_;
  platform::Nanos returned_at_ = 0;  // 0 unless the session has a crowd
  uint64_t commits_left_ = 0;        // of the stint
  platform::Nanos stint_time_ = 0, admitted_at_ = 0;
};

}  // namespace wharf
