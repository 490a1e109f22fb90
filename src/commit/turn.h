// One lane's dealings with the turn to commit. Whoever takes it releases it.
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

class Turn {
 public:
  Turn(const Region& region, uint32_t slot)
      : region_(region), lease_(region->commit.turn, slot, doublings_max + extensions_max) {}

  // A quick commit holds the turn for a few microseconds, so one that takes this long has lost its processor.
  static constexpr platform::Nanos patience = 50 * platform::microsecond;
  static constexpr uint32_t doublings_max = 9;   // 26 ms
  static constexpr uint32_t extensions_max = 3;  // 205 ms, which outlasts any pause under a usual CPU limit

  // Others take it over once they have seen no progress for `patience`, doubled that often.
  // False, without the turn, once the log is indexed past `unless_past`.
  bool take(uint32_t doublings, const Deadline& deadline, LogPosition unless_past = last_position) {
    return take_asking(std::min(doublings, doublings_max), deadline, unless_past);
  }
  // For long work: takes it, or shows progress in it, and asks for about that much patience. Each of the
  // `extensions` doubles the most that it may ask for.
  void hold(platform::Nanos wanted, uint32_t extensions, const Deadline& deadline);

  bool renew() { return lease_.renew(); }  // shows progress. False if it is not held
  bool held() const { return lease_.held(); }
  void release() noexcept { lease_.release(); }

 private:
  bool take_asking(uint32_t doublings, const Deadline& deadline, LogPosition unless_past);

  const Region& region_;
  Lease lease_;
};

}  // namespace wharf
