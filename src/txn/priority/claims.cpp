#include "txn/priority/claims.h"

#include <bit>

#include "base/hooks.h"

namespace wharf::txn {
namespace {

// A buffer outlives its claim, and is replaced only by a larger one. So all the seats together take at most
// 64 * 2 * 16 segments, which is half of what the shared file may grow by.
constexpr uint64_t buffer_segments_max = 16;
constexpr uint64_t size_bits_mask = 63;
constexpr uint64_t seats_of_other_hosts = 0x0000'FFFF'FFFF'0000;

// A seat that is being filled delays nobody, and a large buffer may take a while to allocate.
constexpr platform::Nanos unready_duration = 10 * platform::second;
constexpr platform::Nanos liveness_interval = 5 * platform::millisecond;

bool is_ready(uint32_t state) {
  return state % 2 == 1;
}

std::string describe_line(const diag::Recorder& recorder, uint32_t slot) {
  const uint32_t head = recorder.head_of_line(slot);
  return recorder.describe_owner(slot) +
         (head == slot ? "" : ", which waits for " + recorder.describe_owner(head));
}

// A sighting is the date in milliseconds, which wraps after 17 minutes, and below that the low bits of the state.
constexpr int sighted_state_bits = 12;
constexpr uint32_t sighted_state_mask = (1U << sighted_state_bits) - 1;

}  // namespace

// Whoever sets a seat's bit in `taken` fills the seat, and then makes its state odd. Whoever moves the state
// on to even ends the claim and clears the bit: the holder, or a waiter that finds it expired or its holder
// dead. A process that stops between any two of these steps leaves a seat that is taken and not ready, which
// delays nobody and is ended after unready_duration. If it wakes later it may overwrite or free another's
// claim, which costs that one its priority and nothing else.
struct Claims::Shared {
  struct alignas(64) Seat {
    // Odd while the claim counts. It only grows.
    platform::Atomic<uint32_t> state;
    // When a waiter that would not outlast the claim first saw it. A stale or lost one ends a claim early or late.
    platform::Atomic<uint32_t> sighted;
    // The holder writes these three. The second is for reports, and the third is `long_claims_made` as of its granting.
    std::atomic<Kind> kind;
    std::atomic<uint16_t> slot;
    std::atomic<uint32_t> granted_at;
    // These four and the keys are the holder's to write. Others may read a mix of two claims.
    platform::Counter began_at;
    platform::Counter duration;
    platform::Counter summary;
    platform::Counter owner;
    // Where the keys are, as offset | log2(size), or 0 for the seat's first buffer. A holder sets it once the
    // space exists. That space is never used for anything else, so a late write there spoils only a claim.
    platform::Atomic<uint64_t> buffer;
    platform::Counter thread;  // the holder's to write, like `owner`

    bool comes_before(bool is_younger, std::optional<uint64_t> in_line_since) const {
      const Kind own = kind.load(std::memory_order_relaxed);
      if (!is_younger) return own != Kind::place_in_line || in_line_since.has_value();
      return own == Kind::granted && in_line_since &&
             static_cast<int32_t>(granted_at.load(std::memory_order_relaxed) - *in_line_since) < 0;
    }
  };

  // A fiber that holds a claim cannot run while another on its thread waits. So the waiter takes the rank of
  // that claim, and neither waits for it nor for one that is waiting for it.
  Rank inherited_rank(uint64_t among, Rank rank) const {
    for (const uint64_t thread = platform::thread_tag(); among != 0; among &= among - 1) {
      const auto index = static_cast<uint32_t>(std::countr_zero(among));
      if (seats[index].thread.get() == thread && is_ready(seats[index].state.load())) {
        rank = std::min(rank, Rank{LogPosition{seats[index].began_at.get()}, index});
      }
    }
    return rank;
  }

  platform::Atomic<uint64_t> taken;  // a bit for each seat
  // Raised by a holder once its claim counts. If it stops first, commits already under way are not sent back.
  platform::Atomic<uint64_t> long_claims_made;
  Seat seats[seat_count];
  WaitState for_ends[seat_count];  // woken by whoever ends that seat's claim
};

Claims::Claims(Handle& handle, MutableBytes shared)
    : handle_(handle),
      shared_(*reinterpret_cast<Shared*>(shared.data())),
      first_buffers_(shared.subspan(sizeof(Shared))) {
  static_assert(sizeof(Shared::Seat) == 64 && slots_in_all <= UINT16_MAX);
  INVARIANT(shared.size() >= 2 * sizeof(Shared));
}

MutableBytes Claims::keys_in(uint32_t seat) const {
  if (const uint64_t word = shared_.seats[seat].buffer.load(); word != 0) {
    const uint64_t size = uint64_t{1} << (word & size_bits_mask);
    return {handle_.log().region().staging((word & ~size_bits_mask) / 8, size), size};
  }
  const size_t bytes = first_buffers_.size() / seat_count;
  return first_buffers_.subspan(seat * bytes, bytes);
}

// It may be less than was asked for: at the limit, or on a full disk.
MutableBytes Claims::room_for_keys(uint32_t seat, size_t bytes) {
  const Region& region = handle_.log().region();
  const uint64_t size =
      std::min(std::bit_ceil(bytes), std::bit_floor(buffer_segments_max * region.header().segment_bytes));
  if (const size_t held = keys_in(seat).size(); bytes > held && size > held) {
    region.errors().attempt("memory.allocate", [&] {
      shared_.seats[seat].buffer.store(region.allocate_staging(size) | std::countr_zero(size));
    });
  }
  return keys_in(seat);
}

// Large claims start from one end and small ones from the other, so that few seats need a large buffer.
std::optional<uint32_t> Claims::take_seat(bool large, For host) {
  const bool keeps_seats = host == For::this_host && handle_.log().region()->node.may_forward.load() != 0;
  for (;;) {
    const uint64_t taken = shared_.taken.load();
    const uint64_t barred = taken | (keeps_seats ? seats_of_other_hosts : 0);
    const uint32_t passed = large ? std::countl_one(barred) : std::countr_one(barred);
    if (passed >= seat_count) return std::nullopt;
    const uint32_t seat = large ? seat_count - 1 - passed : passed;
    if (shared_.taken.compare_exchange(taken, taken | uint64_t{1} << seat)) return seat;
  }
}

std::optional<Claims::Held> Claims::claim(uint32_t slot, const ReadSet& reads, Breadth breadth,
                                          LogPosition began_at, platform::Nanos duration,
                                          std::optional<Held> earlier, Kind kind, For host) {
  ClaimedKeys keys(reads, breadth);
  // The earlier claim stops counting first, so that nobody gives way to a mix of its keys and the new ones.
  const bool reuses = earlier && holds(*earlier) &&
                      shared_.seats[earlier->seat].state.compare_exchange(earlier->state, earlier->state + 1);
  const auto index =
      reuses ? earlier->seat : take_seat(keys.bytes().size() > first_buffers_.size() / seat_count, host);
  if (!index) return std::nullopt;
  Shared::Seat& seat = shared_.seats[*index];
  const MutableBytes room = room_for_keys(*index, keys.bytes().size());
  if (!keys.shrink_to(room.size())) {
    release({*index, seat.state.load()});
    return std::nullopt;
  }
  platform::copy_shared(room.data(), keys.bytes().data(), keys.bytes().size());
  seat.summary.set(keys.summary());
  seat.began_at.set(number_of(began_at));
  seat.duration.set(duration);
  seat.owner.set(handle_.incarnation());
  seat.slot.store(slot, std::memory_order_relaxed);
  seat.kind.store(kind, std::memory_order_relaxed);
  seat.thread.set(platform::thread_tag());
  const uint32_t state = (seat.state.load() + 1) | 1;
  seat.state.store(state);
  reached("txn.claimed");
  if (duration > duration_min && kind == Kind::plain) shared_.long_claims_made.fetch_add(1);
  return Held{*index, state};
}

Claims::Cleared Claims::join_line() const {
  return {.in_line_since = shared_.long_claims_made.load()};
}

void Claims::grant(Held place) {
  if (!holds(place)) return;
  Shared::Seat& seat = shared_.seats[place.seat];
  seat.granted_at.store(shared_.long_claims_made.load(), std::memory_order_relaxed);
  seat.kind.store(Kind::granted, std::memory_order_relaxed);
  shared_.long_claims_made.fetch_add(1);
}

bool Claims::holds(Held claim) const {
  return shared_.seats[claim.seat].state.load() == claim.state &&
         (shared_.taken.load() >> claim.seat & 1) != 0;
}

std::optional<Claims::Held> Claims::renew(Held claim) {
  if (!holds(claim) || !shared_.seats[claim.seat].state.compare_exchange(claim.state, claim.state + 2)) {
    return std::nullopt;
  }
  return Held{claim.seat, claim.state + 2};
}

void Claims::release(Held claim) {
  Shared::Seat& seat = shared_.seats[claim.seat];
  if (!seat.state.compare_exchange(claim.state, (claim.state | 1) + 1)) return;
  for (uint64_t taken = shared_.taken.load();
       !shared_.taken.compare_exchange(taken, taken & ~(uint64_t{1} << claim.seat));) {
    taken = shared_.taken.load();
  }
  Waiter::wake_all(shared_.for_ends[claim.seat]);
}

// Ends the claim if it has none left.
platform::Nanos Claims::time_left(Held claim, platform::Nanos now) {
  const auto stated = static_cast<platform::Nanos>(shared_.seats[claim.seat].duration.get());
  const auto duration =
      is_ready(claim.state) ? std::clamp(stated, duration_min, duration_max) : unready_duration;
  const platform::Nanos left = duration - sightings_[claim.seat].unchanged_for(claim.state, now);
  if (left > 0) return left;
  if (sometimes("txn.claim_ends_late")) return duration;
  reached("txn.claim_expired");
  release(claim);
  return 0;
}

// Waiting for the youngest of the elders makes a queue in which each release wakes one transaction.
std::optional<Claims::Held> Claims::nearest_elder(const WriteSet* writes, Rank rank, Cleared& cleared) {
  cleared.long_claims_made = shared_.long_claims_made.load();
  const uint64_t taken = shared_.taken.load();
  if (taken == 0) return std::nullopt;
  rank = shared_.inherited_rank(taken, rank);
  return nearest_among(taken, writes, rank, cleared);
}

platform::Nanos Claims::duration_of_elder(const WriteSet& writes, Rank rank) {
  Cleared cleared;
  const std::optional<Held> elder = nearest_elder(&writes, rank, cleared);
  if (!elder) return 0;
  return std::clamp(static_cast<platform::Nanos>(shared_.seats[elder->seat].duration.get()), duration_min,
                    duration_max);
}

bool Claims::has_elder_besides(uint64_t own_seats, const WriteSet* writes, Rank rank, Cleared& cleared) {
  cleared.long_claims_made = shared_.long_claims_made.load();
  const uint64_t taken = shared_.taken.load() & ~own_seats;
  return taken != 0 && nearest_among(taken, writes, rank, cleared);
}

bool Claims::has_news_for(const Cleared& cleared) const {
  return shared_.long_claims_made.load() != cleared.long_claims_made;
}

std::optional<Claims::Held> Claims::nearest_among(uint64_t taken, const WriteSet* writes, Rank rank,
                                                  Cleared& cleared) {
  const platform::Nanos now = platform::now();
  std::optional<uint64_t> summary;
  const auto is_covered_by = [&](uint32_t index) {
    if (writes == nullptr) return true;
    if (!summary) summary = summary_of(*writes);
    return (shared_.seats[index].summary.get() & *summary) != 0 && overlaps(keys_in(index), *writes);
  };
  std::optional<Held> nearest;
  Rank nearest_rank;
  for (; taken != 0; taken &= taken - 1) {
    const auto index = static_cast<uint32_t>(std::countr_zero(taken));
    const Shared::Seat& seat = shared_.seats[index];
    const Held claim{index, seat.state.load()};
    if (index == rank.seat || time_left(claim, now) == 0 || !is_ready(claim.state)) continue;
    const Rank other{LogPosition{seat.began_at.get()}, index};
    if (!seat.comes_before(rank < other, cleared.in_line_since) || (nearest && other < nearest_rank))
      continue;
    const uint64_t bit = uint64_t{1} << index;
    if (std::exchange(cleared.states[index], claim.state) != claim.state)
      cleared.overlapping = (cleared.overlapping & ~bit) | (is_covered_by(index) ? bit : 0);
    if ((cleared.overlapping & bit) == 0) continue;
    nearest = claim;
    nearest_rank = other;
  }
  return nearest;
}

// Each time namespace has its own monotonic clock, but all share the date.
void Claims::share_sighting(Held claim, platform::Nanos now) {
  platform::Atomic<uint32_t>& sighted = shared_.seats[claim.seat].sighted;
  const uint32_t first = sighted.load();  // before the clock, so that it is no later
  const uint32_t own = static_cast<uint32_t>(platform::file_time_now() / platform::millisecond)
                           << sighted_state_bits |
                       (claim.state & sighted_state_mask);
  if (((first ^ own) & sighted_state_mask) != 0) return void(sighted.compare_exchange(first, own));
  const int64_t milliseconds = (own - first) >> sighted_state_bits;
  sightings_[claim.seat].backdate(now - (milliseconds - 1) * platform::millisecond);
}

void Claims::await_end(Held claim, Waiter& waiter, const Deadline& deadline, diag::Stopwatch& stopwatch) {
  Shared::Seat& seat = shared_.seats[claim.seat];
  const uint32_t holder = seat.slot.load(std::memory_order_relaxed) % slots_in_all;
  const diag::InPhase phase(stopwatch, diag::Phase::priority);
  const platform::Nanos began = platform::now();
  if (deadline.left() < time_left(claim, began)) share_sighting(claim, began);
  for (platform::Nanos now = began; holds(claim); now = platform::now()) {
    const platform::Nanos left = time_left(claim, now);
    if (left == 0) return;
    const bool gives_up = deadline.passed();
    const bool probes = gives_up || (now - began >= liveness_interval && waiter.is_probe_due());
    if (probes && !handle_.alive(seat.owner.get())) {
      reached("txn.claim_of_dead_holder");
      return release(claim);
    }
    const char* const what = "a transaction that has priority on the same keys";
    deadline.check_interrupted(handle_.path(), what);
    if (gives_up) deadline.check(handle_.path(), what, ", in ", describe_line(handle_.diag(), holder));
    stopwatch.waits_for(holder);
    reached("txn.sleeps_behind_claim");
    waiter.sleep(std::min(left, liveness_interval), deadline);
  }
}

bool Claims::await_elders(const WriteSet* writes, Rank rank, const Deadline& deadline,
                          diag::Stopwatch& stopwatch, Cleared& cleared) {
  uint32_t seat = seat_count;
  std::optional<Waiter> waiter;  // outlasts the renewals of a claim, and so what it has learnt of its company
  while (const auto elder = nearest_elder(writes, rank, cleared)) {
    if (!holds(*elder)) continue;  // its keys may have been changing
    reached("txn.gave_way");
    if (std::exchange(seat, elder->seat) != elder->seat || !waiter)
      waiter.emplace(shared_.for_ends[elder->seat]);
    await_end(*elder, *waiter, deadline, stopwatch);
  }
  return waiter.has_value();
}

bool Claims::has_elder(const WriteSet& writes, Rank rank, bool are_new, uint64_t& long_claims_seen) {
  const uint64_t made = shared_.long_claims_made.load();
  if (std::exchange(long_claims_seen, made) == made && !are_new) return false;
  Cleared cleared;
  return nearest_elder(&writes, rank, cleared).has_value();
}

bool Claims::has_new_elder(const WriteSet& writes, Rank rank, Cleared& cleared) {
  return has_news_for(cleared) && nearest_elder(&writes, rank, cleared).has_value();
}

}  // namespace wharf::txn
