#include "check/hold_ups.h"

#include <algorithm>

#include "world.h"

namespace wharf::sim {

void HoldUps::at_step(std::string_view step) {
  const Thread* const self = &world_.scheduler.thread();
  if (step == "tree.hides_pages") {
    holders_.insert(self);
    for (auto& [waiter, has_met] : met_holder_) has_met |= waiter != self;
  } else if (step == "txn.disowns_later") {
    failed_.insert(self->process);
  } else if (step == "close.withdrawn") {
    if (!self->process->attached) failed_.erase(self->process);  // or it has closed the standby
  } else if (step == "compact.awaits_others") {
    met_holder_[self] =
        std::ranges::any_of(holders_,
                            [&](const Thread* one) { return one != self && one->process->alive; }) ||
        std::ranges::any_of(failed_, &Process::alive);
  } else if (step == "compact.cannot_punch") {
    cannot_punch_.insert(self);
  } else if (step == "compact.looks_for_others") {
    alone_at_[self->process] = cannot_punch_.contains(self) ? 0 : world_.now();
  } else if (step == "checkpoint.waits_for_truncate" || step == "commit.waits_for_truncate") {
    truncate_awaited_at_ = world_.now();
  } else if (step == "txn.noted_leaks") {
    building_leak_.insert(self);
  } else if (step == "log.steps_over_padding") {  // the same build is tried again
    if (displaced_leak_.erase(self) != 0) building_leak_.insert(self);
  } else if (step == "commit.before_order") {
    displaced_leak_.erase(self);
    if (building_leak_.erase(self) != 0) ordering_leak_.insert(self);
  } else if (step == "log.displaced") {
    if (ordering_leak_.erase(self) != 0) displaced_leak_.insert(self);
  } else if (step == "commit.after_order") {
    if (ordering_leak_.erase(self) != 0) leaked_at_.push_back(world_.now());
  }
}

void HoldUps::end_action() {
  const Thread* const self = &world_.scheduler.thread();
  holders_.erase(self);
  met_holder_.erase(self);
  cannot_punch_.erase(self);
  building_leak_.erase(self);
  displaced_leak_.erase(self);
}

// One that is paused or was killed at its swap may have made it.
size_t HoldUps::leaks_since(Nanos time) const {
  return ordering_leak_.size() + std::ranges::count_if(leaked_at_, [&](Nanos at) { return at >= time; });
}

bool HoldUps::met_held_pages() const {
  const auto found = met_holder_.find(&world_.scheduler.thread());
  return found != met_holder_.end() && found->second;
}

std::optional<Nanos> HoldUps::alone_at(const Process& process) const {
  const auto found = alone_at_.find(&process);
  return found == alone_at_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace wharf::sim
