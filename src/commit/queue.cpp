#include "commit/queue.h"

#include <algorithm>

#include "base/hooks.h"
#include "shared/sighting.h"

namespace wharf {
namespace {

constexpr platform::Nanos patience = 4 * platform::millisecond;
constexpr uint64_t channel_count = 32;

uint32_t channel_of(uint64_t ticket) {
  return 1U << ticket % channel_count;
}

}  // namespace

QueuePlace::QueuePlace(const Region& region, bool is_batch)
    : region_(region),
      state_(is_batch ? region->commit.batches : region->commit.queue),
      awake_(is_batch ? awake_batches_max : awake_max),
      ticket_(state_.tickets.fetch_add(1)) {
  reached("commit.has_place");
}

void QueuePlace::await_front(const Deadline& deadline) const {
  for (Sighting sighting;;) {
    const uint32_t signal = state_.signal.load();
    if (is_at_front()) return;
    const platform::Nanos stood = sighting.unchanged_for(state_.left.load(), platform::now());
    if (stood >= patience) return reached("commit.queue_stood_still");
    deadline.check_interrupted(region_.path(), "a turn to commit");
    if (deadline.passed()) return;  // those in front may have stopped, and the turn may be free
    reached("commit.queued");
    platform::futex_wait(state_.signal, signal, deadline.nap(patience - stood), channel_of(ticket_));
  }
}

QueuePlace::~QueuePlace() {
  if (platform::fork_count() != forks_) return;
  const uint64_t first_asleep = state_.left.load() + awake_;
  if (!state_.left.raise(ticket_ + 1) || state_.tickets.load() <= first_asleep) return;
  const uint64_t admitted = std::min(ticket_ + 1 + awake_ - first_asleep, channel_count);
  uint32_t channels = 0;
  for (uint64_t index = 0; index < admitted; ++index) channels |= channel_of(first_asleep + index);
  state_.signal.fetch_add(1);
  platform::futex_wake(state_.signal, platform::all_waiters, channels);
}

}  // namespace wharf
