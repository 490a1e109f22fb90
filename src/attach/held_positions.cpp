#include "attach/held_positions.h"

#include "base/scope_exit.h"

namespace wharf {

void HeldPositions::hold(LogPosition position) {
  Hold& hold = holds_[position];
  const ScopeExit forget_if_refused([&]() noexcept {
    if (hold.count == 0) holds_.erase(position);
  });
  if (hold.count == 0) hold.berth = locks_.lock(position);
  ++hold.count;
}

void HeldPositions::let_go(LogPosition position) noexcept {
  const auto found = holds_.find(position);
  if (--found->second.count != 0) return;
  locks_.unlock(position, found->second.berth);
  holds_.erase(found);
}

void HeldPositions::note_end_of_log(LogPosition end) {
  for (auto& [position, hold] : holds_) hold.end_of_log = std::min(hold.end_of_log, end);
}

void HeldPositions::note_targets(LogPosition first, LogPosition last) {
  for (auto& [position, hold] : holds_) {
    if (position < last)
      hold.first_later_target = std::min(hold.first_later_target, std::max(first, position + 1));
  }
}

bool HeldPositions::was_overlooked(LogPosition position) const {
  const auto found = holds_.find(position);
  return found == holds_.end() || found->second.first_later_target <= found->second.end_of_log;
}

}  // namespace wharf
