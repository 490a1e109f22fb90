#include "txn/locks/lock_table.h"

#include "base/hooks.h"
#include "platform/liveness_futex.h"

namespace wharf::txn {
namespace {

// A dead holder that is in nobody's way would keep its seat.
constexpr uint64_t tickets_per_probe = 256;

}  // namespace

void LockSeat::Standing::set(const Uses& of_locks, Heat heat, const Outlook& outlook) {
  is_cold.set(heat.is_cold() ? 1 : 0);
  later.set(outlook.later);
  uses.set(of_locks);
  directions.set(outlook.directions);
  step.set(outlook.step);
}

void LockSeat::wake(Signal signal) {
  platform::Atomic<uint32_t>& word = signals[signal];
  const uint32_t seen = word.fetch_add(0);  // after the stores that it tells of
  if (seen % 2 == 1 && word.compare_exchange(seen, seen + 1)) platform::futex_wake(word);
}

LockTable::LockTable(const Region& region)
    : region_(region), shared_(*reinterpret_cast<Shared*>(region.lock_area().data())) {
  const MutableBytes rest = region.lock_area().subspan(sizeof(Shared));
  seats_ = {reinterpret_cast<LockSeat*>(rest.data()),
            std::min<size_t>(rest.size() / sizeof(LockSeat), seats_max)};
}

void LockTable::set_taken(uint32_t seat, bool is_taken) const {
  platform::Atomic<uint64_t>& word = shared_.taken[seat / 64];
  const uint64_t bit = uint64_t{1} << seat % 64;
  for (uint64_t seen = word.load(); !word.compare_exchange(seen, is_taken ? seen | bit : seen & ~bit);)
    seen = word.load();
}

void LockTable::vacate_if_dead(uint32_t index) const {
  const uint64_t ticket = seat(index).ticket.load();
  if (ticket != 0 && !region_.alive(seat(index).owner.get())) vacate({index, ticket});
}

std::optional<LockTable::Place> LockTable::sit(uint32_t preferred) const {
  const uint64_t ticket = shared_.tickets.fetch_add(1) + 1;
  if (ticket % tickets_per_probe == 0) vacate_if_dead(ticket / tickets_per_probe % seat_count());
  if (ticket % Contests::tickets_remembered == 0) contests().forget();
  for (uint32_t step = 0; step < seat_count(); ++step) {
    const uint32_t index = (preferred + step) % seat_count();
    LockSeat& free = seat(index);
    if (free.ticket.load() != 0 || !free.ticket.compare_exchange(0, ticket)) continue;
    free.owner.set(region_.incarnation());
    free.thread.set(platform::thread_tag());
    free.process_id.set(process_id_);
    free.process_namespace.set(process_namespace_);
    free.closed_at.set(0);
    free.extent.store(0);
    if (free.wait.load() != 0) free.wait.store(0);
    set_taken(index, true);
    return Place{index, ticket};
  }
  reached("locks.no_seat");
  vacate_if_dead(ticket % seat_count());
  return std::nullopt;
}

void LockTable::vacate(Place place) const {
  if (!is_held(place)) return;
  set_taken(place.seat % seat_count(), false);
  if (seat(place.seat).ticket.compare_exchange(place.ticket, 0)) seat(place.seat).wake_waiters();
}

LockTable::Health LockTable::health_of(const LockSeat& seat) const {
  if (!region_.alive(seat.owner.get())) return Health::stopped;
  const bool is_in_sight = process_namespace_ != 0 && seat.process_namespace.get() == process_namespace_;
  const std::optional<bool> is_paused =
      is_in_sight ? platform::is_paused(static_cast<int>(seat.process_id.get())) : std::nullopt;
  return !is_paused ? Health::unknown : *is_paused ? Health::stopped : Health::running;
}

}  // namespace wharf::txn
