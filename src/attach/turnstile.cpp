#include "attach/turnstile.h"

#include <algorithm>

#include "base/hooks.h"
#include "shared/sighting.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr uint64_t seats_min = 4, seats_max = 64, periods = Turnstile::seat_bytes.size / seats_max;
constexpr Nanos period = 100 * platform::millisecond;

// A waiter sleeps for about this share of the time that it has waited.
constexpr Nanos nap_share = 2, nap_min = 4 * platform::millisecond;

// Each time namespace has its own monotonic clock, but all share the date.
uint64_t first_seat_now() {
  return Turnstile::seat_bytes.offset +
         static_cast<uint64_t>(platform::file_time_now() / period) % periods * seats_max;
}

}  // namespace

uint64_t Turnstile::seats() {
  return std::clamp<uint64_t>(platform::usable_cores(), seats_min, seats_max);
}

// Counting the cores takes some calls, which an opener with no company is spared.
void Turnstile::pass(const Deadline& deadline) {
  if (seat_ - first_seat_now() < seats_max) return;
  stand_up();
  if (try_sit(1)) return;
  uint32_t first_word = 0;
  main_.read(0, mutable_bytes_of(first_word));
  Sighting of_period;  // for a date that stands still
  while (!try_sit(seats()) && !deadline.passed() && !Membership(main_).locked_by_stranger()) {
    if (of_period.unchanged_for(first_seat_now(), platform::now()) > 2 * period) return;
    reached("open.waits_for_a_seat");
    deadline.check_interrupted(main_.path(), "other processes to open it");
    const Nanos nap = std::max((platform::now() - came_at_) / nap_share, nap_min);
    start_.sleep_at_start(first_word,
                          deadline.nap(nap / 2 + static_cast<Nanos>(platform::random_u64() % nap)));
  }
}

bool Turnstile::try_sit(uint64_t seats) {
  const uint64_t first_seat = first_seat_now(), start = seats == 1 ? 0 : platform::random_u64() % seats;
  for (uint64_t tried = 0; tried < seats && seat_ == 0; ++tried) {
    const uint64_t seat = first_seat + (start + tried) % seats;
    if (main_.try_lock(seat, 1, platform::LockKind::exclusive)) seat_ = seat;
  }
  return seat_ != 0;
}

void Turnstile::stand_up() {
  if (seat_ != 0) main_.unlock(std::exchange(seat_, 0), 1);
}

void Turnstile::leave() {
  if (seat_ == 0) return;
  stand_up();
  start_.wake_one_at_start();
}

}  // namespace wharf
