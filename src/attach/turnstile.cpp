#include "attach/turnstile.h"

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr uint64_t seats_per_period = 4, periods = Turnstile::seat_bytes.size / seats_per_period;
constexpr Nanos period = 100 * platform::millisecond;

// A waiter sleeps for about this share of the time that it has waited.
constexpr Nanos nap_share = 4, nap_min = 200 * platform::microsecond;

// Each time namespace has its own monotonic clock, but all share the date.
uint64_t first_seat_now() {
  return Turnstile::seat_bytes.offset +
         static_cast<uint64_t>(platform::file_time_now() / period) % periods * seats_per_period;
}

}  // namespace

void Turnstile::pass(const Deadline& deadline) {
  if (seat_ - first_seat_now() < seats_per_period) return;
  leave();
  // Once all seats have been found taken, one try for each look keeps a herd's calls few.
  for (uint64_t tries = seats_per_period;
       !try_sit(tries) && !deadline.passed() && !Membership(main_).locked_by_stranger(); tries = 1) {
    reached("open.waits_for_a_seat");
    deadline.check_interrupted(main_.path(), "other processes to open it");
    const Nanos nap = std::max((platform::now() - came_at_) / nap_share, nap_min);
    platform::sleep_for(deadline.nap(nap / 2 + static_cast<Nanos>(platform::random_u64() % nap)));
  }
}

bool Turnstile::try_sit(uint64_t tries) {
  const uint64_t first_seat = first_seat_now(), start = platform::random_u64() % seats_per_period;
  for (uint64_t tried = 0; tried < tries && seat_ == 0; ++tried) {
    const uint64_t seat = first_seat + (start + tried) % seats_per_period;
    if (main_.try_lock(seat, 1, platform::LockKind::exclusive)) seat_ = seat;
  }
  return seat_ != 0;
}

void Turnstile::leave() {
  if (seat_ != 0) main_.unlock(std::exchange(seat_, 0), 1);
}

}  // namespace wharf
