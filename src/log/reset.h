// The reset of the log. It clears nothing and tells nobody. It moves one word, the horizon, and everything
// below that is dead from then on: index entries, cached pages and the positions that sleepers hold.
//
//   stage     by            what it does                                   so that
//   aimed     checkpointer  publishes the target, before it writes a page  no new snapshot starts below it
//   logged    checkpointer  syncs the main file, and orders a reset        a recovery that adopts a later
//                           record, which names the new root               commit also adopts the root
//   raised    checkpointer  raises the horizon to that root's, once the    readers take older changes from
//                           record is durable                              the main file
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

// The only code that changes ResetState, but for its root (log/root_ref.h). It holds nothing of its own.
class Reset {
 public:
  explicit Reset(const Region& region) : region_(region), state_(region->reset) {}

  // Every change before this is durable in the main file.
  LogPosition horizon_position() const { return state_.horizon.load(); }
  bool has_passed(LogPosition position) const { return position < horizon_position(); }
  LogPosition target() const { return state_.target.load(); }
  Generation reusable_below() const { return state_.reusable_below.load(); }

  // Whether a root from `position` on may have changed pages with no entry in the log. See ResetState::forgotten_at.
  bool has_forgotten_since(LogPosition position) const { return position <= state_.forgotten_at.load(); }
  void note_forgetting(LogPosition position) const { state_.forgotten_at.raise(position); }

  // The stages, in order. The second is an ordinary append.
  void aim_at(LogPosition target) const;
  bool raise(LogPosition horizon) const;  // false if it was there already
  void note_durable(LogPosition horizon) const;

  // The last two stages come with the next generation. If the log is full there is none, so this opens one
  // from the reserve. False if nothing was waiting for them.
  bool force_reuse(Appender& appender, const Deadline& deadline) const;

  // See log/damage.h. The damage is at or before `position`, and counts while a recovery might come to it.
  void note_damage(LogPosition position) const { state_.damaged.raise(generation_of(position)); }
  bool has_damage() const { return is_needed(state_.damaged.load()); }
  // The same for a *flaw*, which is damage to one copy. It asks for a checkpoint, and holds up nobody. False if one had
  // been noted there or later.
  bool note_flaw(LogPosition position) const;
  bool has_flaw() const { return is_needed(state_.flawed.load()); }

  // Whether the commits up to `position` may be lost with the log, durable or not.
  bool is_behind_damage(LogPosition position) const { return has_damage() && position > horizon_position(); }

  // For recovery, which is alone. An interrupted checkpoint may have aimed as high as the confirmed `end`.
  void recover(LogPosition horizon, LogPosition end) const;

  // Asserts horizon <= target <= durable <= indexed <= head.
  void check_order() const;

 private:
  bool is_needed(Generation generation) const { return generation != 0 && generation >= reusable_below(); }

  const Region& region_;
  ResetState& state_;
};

}  // namespace wharf
