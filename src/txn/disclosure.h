// What Sees::ordered_for_all needs: a snapshot that begins under such a transaction waits until it can see as much.
//
// That costs a reader a flush. So each such wait has those transactions begin from what is durable, for a number of
// commits that doubles while readers keep coming.
#pragma once

#include "shared/confirmed.h"

namespace wharf::txn {

class Disclosure {
 public:
  explicit Disclosure(const Region& region) : region_(region), state_(region->gate.disclosure) {}

  // For the gate's holder. False if it must wait for `position` after all.
  bool try_disclose(LogPosition position) const {
    if (confirmed(region_).commit < state_.ban.key()) return false;
    state_.position.store(position);
    return true;
  }
  // For each holder that nobody can evict, as it begins.
  void withdraw() const {
    if (state_.position.load() != no_position) state_.position.store(no_position);
  }

  // Call it before taking a snapshot, which must then be at this position or later.
  LogPosition must_see() const {
    const LogPosition position = state_.position.load();
    return position != no_position && region_->gate.holder.load() != 0 ? position : no_position;
  }

  void note_wait() const {
    const CommitNumber now = confirmed(region_).commit;
    const auto [end, length] = state_.ban.load();
    if (now < end) return;
    const uint64_t next = now < end + length ? std::min(2 * length, ban_commits_max) : ban_commits_min;
    state_.ban.raise({now + next, next});
  }

 private:
  static constexpr uint64_t ban_commits_min = 32, ban_commits_max = 8192;

  const Region& region_;
  DisclosureState& state_;
};

}  // namespace wharf::txn
