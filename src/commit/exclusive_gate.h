// The one real lock: while a lane holds it, no other orders a commit.
//
// A taker sets GateState::holder and then bumps the head; a committer reads the head and then checks for a
// holder. So a committer that missed the holder fails its compare-and-swap. Anyone may clear the word
// once the holder is dead or dying. A dying one may run on for an instant, so it too checks the word after
// reading the head. GateState::heir is a hint that keeps a long waiter from starving: new
// takers hold back for it, but only for a moment, which grows to 128 ms if it keeps being too short.
//
// Long work is many commits, and would get one through between two holders. So once it has been held up it asks for *respites*, which is
// a hint too: a taker leaves the gate open for as long as it was last held, unless 50 ms pass without a step of that work.
//
// A tentative holder's word may also be cleared once it has stood for a while. That holder orders nothing until it
// has swapped the word for a firm one, so it either has had the gate throughout, or finds out that it has not.
#pragma once

#include "commit/gate_line.h"
#include "diag/stopwatch.h"
#include "platform/liveness_futex.h"
#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

// Shows a handle's death at once, while any of its lanes has the gate or asks for it. Thread-safe.
class HandleLivenessFutex {
 public:
  explicit HandleLivenessFutex(const Region& region) : region_(region) {}

  uint32_t hold();  // returns the slot that has its word
  void release() noexcept { liveness_futex_->release(); }

 private:
  const Region& region_;
  platform::Mutex mutex_;
  std::optional<OwnSlot> slot_;
  std::optional<platform::LivenessFutex> liveness_futex_;
};

class ExclusiveGate {
 public:
  ExclusiveGate(const Region& region, HandleLivenessFutex& liveness_futex, uint32_t slot,
                diag::Stopwatch& stopwatch);

  static constexpr platform::Nanos tentative_hold_max = 250 * platform::millisecond;

  // Once this returns, and until `release` or this process's death, no other lane orders a commit.
  // No caller starves. Errc::busy names the holder.
  void acquire(const Deadline& deadline, bool tentatively = false, bool may_pass = false);
  // For one who cannot wait all at once. The place is kept from one try to the next, and is used up by the one that succeeds.
  bool try_acquire(std::optional<GatePlace>& place, const Deadline& deadline, platform::Nanos slice);
  // Makes a tentative hold firm. False if it has been lost, or there is no hold.
  bool confirm();
  void release() noexcept;

  bool is_held() const { return held_as_ != 0; }  // by this lane
  bool closed_to_me() const {
    const uint64_t holder = region_->gate.holder.load();
    if (held_as_ != 0 && holder != held_as_) fail_taken_for_dead();
    return holder != held_as_;
  }
  // Waits until it is open. Call stop_waiting once the commit has been tried.
  void wait_until_open(const Deadline& deadline);
  void stop_waiting() noexcept;
  static void ask_for_respite(const Region& region);  // before each step

  static std::optional<uint32_t> holder(const Region& region);
  // Opens it if a lane of this handle holds it tentatively, as a waiter would after a while. Any thread may call it.
  static void evict_own_tentative(const Region& region);

 private:
  struct Terms {
    bool is_tentative = false;
    bool may_pass = false;
    const Deadline* whole_wait = nullptr;  // if another try will follow this one
  };

  void take(std::optional<GatePlace>& place, const Deadline& deadline, const Terms& terms);
  void wait_in_line(GatePlace& place, const Deadline& deadline, const Terms& terms);
  void sleep_while_held(uint64_t holder, Waiter& waiter, const Deadline& deadline);
  enum class Probe { no, if_held_long, at_once };
  bool try_evict(uint64_t holder, Probe probe);
  void check(const Deadline& deadline, uint64_t holder);
  void become_heir();
  void make_way_for_heir(const Deadline& deadline);
  void make_way_for_long_work(const Deadline& deadline);
  bool is_dead(uint64_t holder, bool asks_kernel) const;
  [[noreturn]] void fail_taken_for_dead() const;

  const Region& region_;
  HandleLivenessFutex& liveness_futex_;
  diag::Stopwatch& stopwatch_;
  uint64_t name_;         // the low half of our incarnation, and our slot plus one
  uint64_t held_as_ = 0;  // the name, with the liveness futex's slot from bit 16
  uint64_t heir_as_ = 0;  // the name, with the doublings of patience that it asks for from bit 16
  uint64_t heir_doublings_ = 0;
  platform::Nanos waiting_since_ = 0;
  std::optional<GatePlace> place_;  // while it is held
  Sighting holder_sighting_;
  platform::Nanos outwaits_tentative_until_ = 0;
  platform::Nanos taken_at_ = 0;
  platform::Nanos typical_hold_ = 0;  // of ours
};

}  // namespace wharf
