#include "commit/ticket_queue.h"

#include "base/checksum.h"
#include "base/hooks.h"
#include "shared/waiter.h"

namespace wharf {
namespace {

using platform::Nanos;

// With a queue that stands still. Each time that it runs out, as behind a stalled disk, a few more come in.
constexpr Nanos ticket_patience = 30 * platform::millisecond;
constexpr int woken_at_a_standstill = 16;
// And more, while anyone waits for zeros, a checkpoint or an exclusive transaction. Those in front are then probably doing so too.
constexpr Nanos ticket_patience_with_waiters = 700 * platform::millisecond;
constexpr Nanos nap_per_place = 1600 * platform::microsecond;

}  // namespace

uint64_t TicketQueue::length() const {
  const uint64_t counted = state_.counted.load();
  return std::max(state_.tickets.load(), counted) - counted;
}

bool TicketQueue::enter(uint64_t window) {
  leave();
  // Each costs a test a wait, so only a session's first tickets meet them.
  if (sometimes("commit.behind_the_dead") && state_.tickets.load() < 2 * write_off_distance)
    state_.tickets.fetch_add(admitted_max - 1);
  ticket_ = state_.tickets.fetch_add(1);
  place_ = *ticket_ + admitted_max - window;
  reached("commit.has_ticket");
  return places_ahead() != 0;
}

uint64_t TicketQueue::places_ahead() const {
  return place_ + 1 - std::min(state_.counted.load() + admitted_max, place_ + 1);
}

// Naps are of random length, so that some waiter looks soon, however the crowd came. Each look is dear, since it finds the caches cold.
// So one who has seen the queue move sleeps longer.
void TicketQueue::await(const Deadline& deadline) {
  Deadline share = deadline.for_step(deadline.left() / 2);
  Waiter waiter(state_.seat_of(place_).bell, state_.wakings);
  while (places_ahead() != 0 && !share.passed()) {
    if (deadline.interrupted()) leave();
    deadline.check_interrupted(region_.path(), "its turn among a crowd of commits");
    const uint64_t ahead = places_ahead(), spread = ahead * nap_per_place + 1;
    reached("commit.awaits_admission");
    share.allow_long_naps(was_moving_);
    waiter.sleep(ticket_patience + static_cast<Nanos>(checksum(bytes_of(platform::now()), place_) % spread),
                 share);
    was_moving_ = places_ahead() < ahead;
    if (is_admitted()) return;
  }
}

bool TicketQueue::is_admitted() const {
  if (places_ahead() != 0 && is_first_to_see_standstill()) write_off_the_front();
  return places_ahead() == 0;
}

// Each time namespace has its own monotonic clock, but all share the date.
bool TicketQueue::is_first_to_see_standstill() const {
  const auto now = static_cast<uint64_t>(platform::file_time_now());
  const uint64_t counted = state_.counted.load();
  const uint32_t wakings = region_->for_zeros.wakings.load() + region_->for_checkpoints.wakings.load() +
                           region_->gate.wakings.load();
  const platform::Pair seen = state_.sighted.load();
  if (seen.key != counted + 1) {
    state_.other_wakings.store(wakings);
    state_.sighted.compare_exchange(seen, {counted + 1, now});
    return false;
  }
  const Nanos wait = state_.other_wakings.load() == wakings ? ticket_patience : ticket_patience_with_waiters;
  return now - seen.value >= static_cast<uint64_t>(wait) &&
         state_.sighted.compare_exchange(seen, {seen.key, now});
}

// To let in all who wait would bring back the crowd. But nobody sleeps on the bell of one that is dead or paused, so any number of those
// are passed, behind this one too.
void TicketQueue::write_off_the_front() const noexcept {
  reached("commit.writes_off_the_front");
  const uint64_t end = state_.tickets.load(), counted = state_.counted.load();
  uint64_t next = counted - std::min<uint64_t>(counted, state_.seats.size() / 2);
  for (int woken = 0; next < end && woken < woken_at_a_standstill; ++next) woken += count(next).value_or(0);
  state_.counted.raise(std::min(next, end));
}

void TicketQueue::leave() noexcept {
  if (!ticket_) return;
  uint64_t ticket = *std::exchange(ticket_, std::nullopt);
  count(ticket);
  if (places_ahead() != 0) return;  // it gave up its wait, so those before it may be waiting still
  const uint64_t distance = (admitted_max - (place_ - ticket)) * write_off_distance / admitted_max;
  while (ticket >= distance && count(ticket -= distance)) reached("commit.writes_off_ticket");
}

// Returns how many it has woken, or nothing if another has counted it. One who stops after the first step leaves the queue narrower,
// until it has stood still.
std::optional<int> TicketQueue::count(uint64_t ticket) const noexcept {
  if (!state_.seat_of(ticket).counted_below.raise(ticket + 1)) return std::nullopt;
  return Bell(state_.seat_of(state_.counted.fetch_add(1) + admitted_max).bell).ring_and_count();
}

}  // namespace wharf
