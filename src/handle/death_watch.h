// Lets every snapshot find out, with no system call, whether a committer has died and left a commit unflushed.
//
// Each handle takes a seat, which holds the liveness futex of its maintenance thread's thread (platform/liveness_futex.h). The kernel
// cuts that before anyone can learn of the death from waitpid. A cut liveness futex makes readers wait for a flush, and no more, so
// it does no harm that it proves no death. The seat is freed only once the handle's lock has gone.
#pragma once

#include "platform/liveness_futex.h"
#include "shared/region.h"

namespace wharf {

// One for each handle. Thread-safe.
class DeathWatch {
 public:
  explicit DeathWatch(const Region& region) : region_(region), state_(region->committers) {}
  DeathWatch(const DeathWatch&) = delete;
  DeathWatch& operator=(const DeathWatch&) = delete;
  ~DeathWatch();

  // Stands in the liveness futex's word while no thread is on it. Only the handle's lock then tells of its death, and that
  // can outlast waitpid. So readers wait for such a handle's commits as if it had died.
  static constexpr uint32_t unwatched = platform::LivenessFutex::untied;

  Atomic<uint32_t>& take_seat(bool may_write);  // once, before any commit. Returns the liveness futex's word
  // Every commit of a handle that is gone is confirmed, or begins before this position. It may lie past the head.
  LogPosition abandoned() const;

 private:
  void look_into(Atomic<uint64_t>& seat, uint64_t word) const;
  void free_a_few(std::span<Atomic<uint64_t>> seats) const;

  const Region& region_;
  CommitterState& state_;
  Atomic<uint64_t>* seat_ = nullptr;
  bool may_write_ = false;
};

}  // namespace wharf
