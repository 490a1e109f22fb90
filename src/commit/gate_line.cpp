#include "commit/gate_line.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::millisecond;
using platform::Nanos;

constexpr Nanos standstill_max = millisecond / 2;
constexpr Nanos standstill_max_in_respite = 20 * millisecond;  // whose giver naps
constexpr Nanos near_nap_max = 10 * millisecond;
constexpr Nanos far_nap = 50 * millisecond;  // matters only if all who are near have stopped

}  // namespace

GatePlace::GatePlace(const Region& region)
    : region_(region),
      line_(region->gate.line),
      ticket_(line_.tickets.fetch_add(1)),
      waiter_(seat_of(ticket_).bell, line_.wakings) {
  reached("exclusive.has_place");
}

GatePlace::GatePlace(GatePlace&& other) noexcept
    : region_(other.region_), line_(other.line_), ticket_(other.ticket_), waiter_(other.waiter_) {
  other.was_moved_ = true;
}

GatePlace::~GatePlace() {
  if (was_moved_) return;
  if (!is_at_front()) seat_of(ticket_).gone.store(static_cast<uint32_t>(ticket_ + 1));
  if (is_at_front()) move_front_to(ticket_ + 1);
}

void GatePlace::move_front_to(uint64_t ticket) const {
  while (seat_of(ticket).gone.load() == static_cast<uint32_t>(ticket + 1)) ++ticket;
  if (!line_.front.raise(ticket)) return;
  reached("exclusive.line_moved");
  for (uint64_t next = ticket; next - ticket <= awake_behind_front; ++next) Bell(seat_of(next).bell).ring();
}

void GatePlace::rest(const Deadline& deadline) {
  const uint64_t front = line_.front.load();
  if (ticket_ <= front) return;
  const bool is_open = region_->gate.holder.load() == 0;
  const uint64_t progress = (front + region_->gate.takings.load()) * 2 + (is_open ? 1 : 0);
  const Nanos stood = standstill_.unchanged_for(progress, platform::now());
  const bool may_be_in_respite = region_->gate.respite_steps.load() != 0;
  if (is_open && stood >= (may_be_in_respite ? standstill_max_in_respite : standstill_max)) {
    reached("exclusive.line_stood_still");
    stride_ = front == moved_to_ ? 2 * stride_ : 1;
    moved_to_ = front + std::min(stride_, ticket_ - front);
    return move_front_to(moved_to_);
  }
  const bool watches = (is_open && !may_be_in_respite) || ticket_ - front <= awake_behind_front;
  const Nanos nap = watches ? std::clamp(stood, standstill_max, near_nap_max) : far_nap;
  reached("exclusive.sleeps_in_line");
  waiter_.sleep(nap, watches ? deadline.for_step(std::min(nap, deadline.left())) : deadline);
}

}  // namespace wharf
