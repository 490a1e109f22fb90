#include "handle/death_watch.h"

#include <bit>

#include "base/hooks.h"
#include "platform/liveness_futex.h"
#include "shared/confirmed.h"
#include "shared/period.h"

namespace wharf {
namespace {

using platform::LivenessFutex;

constexpr platform::Nanos time_between_looks = 2 * platform::millisecond;
constexpr int looks_at_once = 4;

static_assert(std::endian::native == std::endian::little);  // a seat starts with its low half

}  // namespace

// Its lanes have gone by now, and have left their last commits in FlushState::orphaned.
DeathWatch::~DeathWatch() {
  if (seat_ == nullptr) return;
  if (may_write_) state_.abandoned.raise(region_->flush.orphaned.load());
  seat_->compare_exchange(region_.incarnation() << 32 | unwatched, 0);
}

// Each live handle has a slot, so there is a seat for each. Readers take the last, which snapshots need not look at.
Atomic<uint32_t>& DeathWatch::take_seat(bool may_write) {
  may_write_ = may_write;
  for (uint32_t tried = 0;; tried = (tried + 1) % state_.seats.size()) {
    const uint32_t index = may_write ? tried : state_.seats.size() - 1 - tried;
    Atomic<uint64_t>& seat = state_.seats[index];
    if (const uint64_t word = seat.load(); (word & (LivenessFutex::cut | unwatched)) != 0)
      look_into(seat, word);
    if (seat.load() != 0) continue;
    if (may_write) state_.seats_used.raise(index + 1);
    if (!seat.compare_exchange(0, region_.incarnation() << 32 | unwatched)) continue;
    seat_ = &seat;
    state_.seat_hints[region_.incarnation() % state_.seat_hints.size()].store(index);
    return *reinterpret_cast<Atomic<uint32_t>*>(seat_);
  }
}

// Whoever frees a slot first moves its note to FlushState::orphaned, so that is read last.
void DeathWatch::look_into(Atomic<uint64_t>& seat, uint64_t word) const {
  const Incarnation owner = Incarnation{region_.header().session} << 32 | word >> 32;
  if (&seat == seat_) return;
  const bool is_dead = !region_.alive(owner);
  reached("outcome.committer_died");
  for (const Slot& slot : std::span(region_->slots).first(region_->handles.slot_count.load())) {
    if (slot.owner.load() == owner) state_.abandoned.raise(LogPosition{slot.ordering.get()});
  }
  state_.abandoned.raise(region_->flush.orphaned.load());
  if (is_dead) seat.compare_exchange(word, 0);
}

// In a crowd each look is slow, and thousands may be dying. So snapshots take turns at it, and meanwhile wait for all that is
// ordered, whoever's it is.
void DeathWatch::free_a_few(std::span<Atomic<uint64_t>> seats) const {
  if (!is_first_in_period(state_.looked_in, time_between_looks)) return;
  reached("outcome.frees_a_few_seats");
  const uint64_t first = state_.next_to_look_at.get();
  uint64_t next = first;
  for (int looks = 0; next - first < seats.size() && looks < looks_at_once; ++next) {
    Atomic<uint64_t>& seat = seats[next % seats.size()];
    if (const uint64_t word = seat.load(); (word & LivenessFutex::cut) != 0) look_into(seat, word), ++looks;
  }
  state_.next_to_look_at.set(next);
}

// The seats change only as handles come and go, so they stay in every core's cache. The head does not, so it is read
// only where that saves more.
LogPosition DeathWatch::abandoned() const {
  constexpr uint32_t few_seats = 64;
  const auto is_all_flushed = [&] { return region_->log.head.key() <= confirmed(region_).position; };
  const uint32_t used = state_.seats_used.load();
  if (used > few_seats && is_all_flushed()) return no_position;
  const std::span seats = std::span(state_.seats).first(used);
  uint64_t all = 0;
#pragma GCC unroll 8
  for (const Atomic<uint64_t>& seat : seats) all |= seat.load();
  if ((all & (LivenessFutex::cut | unwatched)) == 0) return state_.abandoned.load();
  if ((all & LivenessFutex::cut) != 0 && (used > few_seats || sometimes("outcome.many_seats"))) {
    free_a_few(seats);
    return region_->log.head.key();
  }
  for (Atomic<uint64_t>& seat : seats) {
    const uint64_t word = seat.load();
    if ((word & (LivenessFutex::cut | unwatched)) == 0) continue;
    if ((word & unwatched) != 0 && is_all_flushed()) return no_position;
    look_into(seat, word);
  }
  return state_.abandoned.load();
}

}  // namespace wharf
