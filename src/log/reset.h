// The reset of the log. It clears nothing and tells nobody. It moves one word, the horizon, and everything
// below that is dead from then on: index entries, cached pages and the positions that sleepers hold.
//
//   stage     by            what it does                                   so that
//   aimed     checkpointer  publishes the target, before it writes a page  no new snapshot starts below it
//   raised    checkpointer  swaps in the new horizon, once the main file   readers take older changes from
//                           is synced                                      the main file
//   logged    committer     orders a reset record, before the first        a recovery that adopts the commit
//                           commit that rests on the new horizon           also adopts its horizon
//   durable   flusher       syncs a segment header that names the horizon  a recovery starts there
//   reusable  flusher       frees the generations below it                 their segments can be overwritten
//
// Any process can take any of those roles. Each stage raises one word that only grows; note_durable does the
// last two at once. So one that stops leaves the rest to others, and one that repeats a stage does no harm.
//
// Whoever reads the log or trusts a cached page does so first and asks has_passed afterwards. A segment is
// reused only after the horizon has passed it, so "no" proves that the bytes were still the right ones.
#pragma once

#include "shared/region.h"

namespace wharf {

class Appender;
class Deadline;

// As the log's records hold it.
struct Horizon {
  LogPosition position{};    // every change before this is durable in the main file, or in a carried page
  LogPosition carry_list{};  // the entry that lists the carried pages, if there are any
};

// The only code that changes ResetState. It holds nothing of its own.
class Reset {
 public:
  explicit Reset(const Region& region) : region_(region), state_(region->reset) {}

  Horizon horizon() const {
    const auto [position, carry_list] = state_.horizon.load();
    return {position, carry_list};
  }
  LogPosition horizon_position() const { return state_.horizon.key(); }
  bool has_passed(LogPosition position) const { return position < horizon_position(); }
  LogPosition target() const { return state_.target.load(); }
  Generation reusable_below() const { return state_.reusable_below.load(); }

  // The stages, in order.
  void aim_at(LogPosition target) const;
  [[nodiscard]] bool raise(Horizon from, Horizon to) const;  // false if another checkpointer was first
  bool needs_logging() const { return horizon_position() > state_.logged.load(); }
  void note_logged(Horizon horizon) const;
  void note_durable(LogPosition horizon) const;

  // The last two stages come with the next generation. If the log is full there is none, so this opens one
  // from the reserve. False if nothing was waiting for them.
  bool force_reuse(Appender& appender, const Deadline& deadline) const;

  // For recovery, which is alone. An interrupted checkpoint may have written pages as new as the log's `end`.
  void recover(Horizon horizon, LogPosition end) const;

  // Asserts horizon <= target <= durable <= indexed <= head.
  void check_order() const;

 private:
  const Region& region_;
  ResetState& state_;
};

}  // namespace wharf
