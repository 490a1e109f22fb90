#include "commit/exclusive_gate.h"

#include <mutex>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "log/log.h"
#include "shared/confirmed.h"
#include "shared/spinner.h"
#include "shared/waiting.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::millisecond;
using platform::Nanos;

constexpr Nanos gate_spin_max = 30 * microsecond;
constexpr Nanos line_spin_max = 800 * microsecond;
constexpr Nanos probe_after = millisecond;
constexpr Nanos probe_interval = 10 * millisecond;
constexpr Nanos heir_after = 2 * millisecond;
constexpr Nanos heir_patience = 500 * microsecond;
constexpr int heir_doublings_shift = 16;  // of GateState::heir
constexpr uint64_t heir_doublings_max = 8;
constexpr Nanos respite_silence_max = 50 * millisecond;
constexpr Nanos respite_nap = millisecond;
constexpr uint64_t tentative_bit = 1U << 31;  // of GateState::holder

static_assert(slots_in_all < INT16_MAX);

uint32_t slot_of(uint64_t name) {
  return (static_cast<uint16_t>(name) - 1U) % slots_in_all;
}

uint32_t liveness_futex_slot_of(uint64_t name) {
  return static_cast<uint16_t>(name >> 16) % slots_in_all;
}

void wake_sleepers(const Region& region) {
  Bell(region->gate.signal).ring();
}

// In all it lasts as long as the last hold, or half of the time that its giver had. The sighting times it across tries.
Nanos respite_left(const GateState& gate, Sighting& sighting, const Deadline& whole_wait) {
  const auto last_hold = static_cast<Nanos>(gate.last_hold.get());
  const Nanos given = sighting.unchanged_for(last_hold, platform::now());
  return std::max<Nanos>(std::min(last_hold - given, (whole_wait.left() - given) / 2), 0);
}

}  // namespace

uint32_t HandleLivenessFutex::hold() {
  const std::lock_guard lock(mutex_);
  if (!liveness_futex_) {
    slot_.emplace(region_, SlotUse::helping);
    (*slot_)->liveness_futex.store(0);  // an earlier owner's may be cut
    (*slot_)->liveness_futex_namespace.store(platform::process_namespace() ^ region_.incarnation());
    liveness_futex_.emplace((*slot_)->liveness_futex);
  }
  liveness_futex_->hold();
  return slot_->index();
}

ExclusiveGate::ExclusiveGate(const Region& region, HandleLivenessFutex& liveness_futex, uint32_t slot,
                             diag::Stopwatch& stopwatch)
    : region_(region),
      liveness_futex_(liveness_futex),
      stopwatch_(stopwatch),
      name_(region.incarnation() << 32 | (slot + 1)) {}

void ExclusiveGate::acquire(const Deadline& deadline, bool tentatively, bool may_pass) {
  if (held_as_ != 0) return;
  std::optional<GatePlace> place;
  take(place, deadline, {.is_tentative = tentatively, .may_pass = may_pass});
}

bool ExclusiveGate::try_acquire(std::optional<GatePlace>& place, const Deadline& deadline, Nanos slice) {
  const Terms terms{.whole_wait = deadline.left() > slice ? &deadline : nullptr};
  return !caught([&] { take(place, deadline.for_step(std::min(slice, deadline.left())), terms); },
                 Errc::busy);
}

void ExclusiveGate::take(std::optional<GatePlace>& place, const Deadline& deadline, const Terms& terms) {
  const uint64_t name = name_ | liveness_futex_.hold() << 16 | (terms.is_tentative ? tentative_bit : 0);
  const ScopeExit unless_held([&]() noexcept {
    outwaits_tentative_until_ = 0;
    if (held_as_ == 0) liveness_futex_.release();
  });
  if (terms.is_tentative) outwaits_tentative_until_ = platform::now() + 2 * tentative_hold_max;
  const auto is_respite_wanted = [&] { return region_->gate.respite_steps.load() != 0; };
  wait_in_line(place ? *place : place.emplace(region_), deadline, terms);
  do {
    wait_until_open(deadline);
    make_way_for_heir(deadline);
    if (is_respite_wanted()) {
      // One who cannot wait all at once gives it in pieces, each long enough to tell whether the work goes on.
      const bool is_sliced = terms.whole_wait != nullptr;
      const Nanos left =
          respite_left(region_->gate, holder_sighting_, is_sliced ? *terms.whole_wait : deadline);
      const bool is_cut = is_sliced && left > 2 * respite_silence_max;
      make_way_for_long_work(deadline.for_step(is_cut ? respite_silence_max : left));
      if (is_cut && is_respite_wanted()) fail(Errc::busy, region_.path(), "is giving long work a respite");
    }
    region_->gate.takings.fetch_add(1);
  } while (!region_->gate.holder.compare_exchange(0, name));
  held_as_ = name;
  place_.emplace(std::move(*place));
  taken_at_ = platform::now();
  stop_waiting();
  fence_committers(region_);
}

// Staying awake pays only behind quick transactions, and we take those ahead to be like our own. One whose time is up
// tries an open gate out of turn, since those ahead may all be dead.
void ExclusiveGate::wait_in_line(GatePlace& place, const Deadline& deadline, const Terms& terms) {
  // A tentative holder may be waiting for the last commit's flush, and then write.
  const auto is_held_idly = [&] {
    return terms.may_pass && (region_->gate.holder.load() & tentative_bit) != 0 &&
           confirmed(region_).position >= region_->log.head.key();
  };
  Nanos held_up = 0;
  const Spinner spinner(region_->flush.spin);
  const auto is_at_front = [&] { return place.is_at_front(); };
  for (bool may_spin = typical_hold_ < line_spin_max / 2; !is_at_front();) {
    const uint64_t holder = region_->gate.holder.load();
    if (holder == 0 && deadline.passed()) {
      if (terms.whole_wait == nullptr) return;
      deadline.check(region_.path(), "its turn");
    }
    if (held_up >= tentative_hold_max) return reached("exclusive.leaves_line");
    const Probe probe = deadline.passed()      ? Probe::at_once
                        : place.is_probe_due() ? Probe::if_held_long
                                               : Probe::no;
    if (holder != 0 && !try_evict(holder, probe)) check(deadline, holder);
    if (place.is_near_front() && std::exchange(may_spin, false) && spinner.is_allowed()) {
      spinner.until(is_at_front, line_spin_max);
    } else {
      const std::optional<Nanos> idle_at = is_held_idly() ? std::optional(platform::now()) : std::nullopt;
      place.rest(deadline.for_step(std::max(deadline.left(), probe_after)));
      if (idle_at && is_held_idly()) held_up += platform::now() - *idle_at;
    }
  }
}

bool ExclusiveGate::confirm() {
  if ((held_as_ & tentative_bit) == 0) return held_as_ != 0;
  reached("exclusive.confirming");
  if (!region_->gate.holder.compare_exchange(held_as_, held_as_ & ~tentative_bit)) return false;
  held_as_ &= ~tentative_bit;
  return true;
}

void ExclusiveGate::release() noexcept {
  if (held_as_ == 0) return;
  const Nanos held_for = platform::now() - taken_at_;
  region_->gate.last_hold.set(held_for);
  region_->gate.holder.compare_exchange(std::exchange(held_as_, 0), 0);
  place_.reset();
  wake_sleepers(region_);
  liveness_futex_.release();
  typical_hold_ += (std::min(held_for, line_spin_max) - typical_hold_) / 4;
}

// The liveness futex is quick. The file lock is sure: it needs no thread, and outlasts the reuse of the slot.
bool ExclusiveGate::is_dead(uint64_t holder, bool asks_kernel) const {
  const Slot& slot = region_->slots[liveness_futex_slot_of(holder)];
  if ((slot.liveness_futex.load() & platform::LivenessFutex::cut) != 0) return true;
  if (!asks_kernel) return false;
  reached("exclusive.probes_holder");
  if (!region_.alive(region_.incarnation() >> 32 << 32 | holder >> 32)) return true;
  const uint32_t its_namespace = slot.liveness_futex_namespace.load() ^ holder >> 32;
  return its_namespace != 0 && its_namespace == platform::process_namespace() &&
         platform::is_dumping_core(static_cast<int>(slot.process_id.get()), slot.liveness_futex.load());
}

void ExclusiveGate::fail_taken_for_dead() const {
  fail(Errc::io, region_.path(),
       "this exclusive transaction lost its lock, since a thread of the process was ",
       "killed; nothing was committed, so open the database again");
}

void ExclusiveGate::wait_until_open(const Deadline& deadline) {
  uint64_t holder = 0;
  const auto look = [&]() -> Obstacle {
    holder = region_->gate.holder.load();
    if (holder == 0) return std::nullopt;
    const Nanos now = platform::now();
    if (waiting_since_ == 0) waiting_since_ = now;
    if (now - waiting_since_ > heir_after) become_heir();
    return 0;  // a new holder is no progress for us
  };
  Waiter waiter(region_->gate.signal, region_->gate.wakings);
  wait_behind(look, gate_spin_max, [&] { sleep_while_held(holder, waiter, deadline); });
}

void ExclusiveGate::sleep_while_held(uint64_t holder, Waiter& waiter, const Deadline& deadline) {
  const Nanos least = outwaits_tentative_until_ != 0 ? probe_after : 0;
  waiter.sleep(probe_interval, deadline.for_step(std::max(deadline.left(), least)));
  const bool probes = deadline.left() == 0 || waiter.is_probe_due();
  if (!try_evict(holder, probes ? Probe::at_once : Probe::no)) check(deadline, holder);
}

// Opens the gate if its holder is dead, or is tentative and has had its time.
bool ExclusiveGate::try_evict(uint64_t holder, Probe probe) {
  if (region_->gate.holder.load() != holder) return false;
  const Nanos held_for =
      holder_sighting_.unchanged_for(holder + region_->gate.takings.load(), platform::now());
  if ((holder & tentative_bit) != 0 && (held_for >= tentative_hold_max || sometimes("exclusive.hasty"))) {
    reached("exclusive.tentative_evicted");
  } else if ((held_for >= probe_after || probe == Probe::at_once) && is_dead(holder, probe != Probe::no)) {
    reached("exclusive.holder_dead");
  } else {
    return false;
  }
  region_->gate.holder.compare_exchange(holder, 0);
  wake_sleepers(region_);
  return true;
}

void ExclusiveGate::check(const Deadline& deadline, uint64_t holder) {
  stopwatch_.waits_for(slot_of(holder));
  if ((holder & tentative_bit) != 0 && platform::now() < outwaits_tentative_until_ && !deadline.interrupted())
    return;
  try {
    deadline.check(region_.path(), "the exclusive transaction of ",
                   diag::OwnerOf{region_.diag(), slot_of(holder)});
  } catch (const Error&) {
    stop_waiting();
    throw;
  }
}

// One who was the heir and was not waited for asks for twice the patience, so a slow commit is not starved.
void ExclusiveGate::become_heir() {
  if (heir_as_ != 0 && region_->gate.heir.load() == heir_as_) return;
  if (std::exchange(heir_as_, 0) != 0) heir_doublings_ = std::min(heir_doublings_ + 1, heir_doublings_max);
  const uint64_t word = name_ | heir_doublings_ << heir_doublings_shift;
  if (region_->gate.heir.compare_exchange(0, word)) heir_as_ = word;
}

void ExclusiveGate::make_way_for_heir(const Deadline& deadline) {
  const uint64_t heir = region_->gate.heir.load();
  if (heir == 0 || heir == heir_as_) return;
  const uint64_t doublings =
      std::min<uint64_t>(static_cast<uint16_t>(heir >> heir_doublings_shift), heir_doublings_max);
  const Nanos patience = std::clamp(deadline.left() / 2, heir_patience, heir_patience << doublings);
  Sighting sighting;
  for (Nanos waited = 0; region_->gate.heir.load() == heir && waited < patience;) {
    waited < heir_patience ? platform::yield() : platform::sleep_for(heir_patience);
    waited = sighting.unchanged_for(heir, platform::now());
  }
  region_->gate.heir.compare_exchange(heir, 0);
}

void ExclusiveGate::ask_for_respite(const Region& region) {
  region->gate.respite_steps.fetch_add(1);
}

// Until the deadline at most. Each look counts as a taking, so that the line knows its front to be alive.
void ExclusiveGate::make_way_for_long_work(const Deadline& deadline) {
  GateState& gate = region_->gate;
  const uint64_t first_steps = gate.respite_steps.load();
  for (Sighting sighting; !deadline.passed() && gate.holder.load() == 0 && !deadline.interrupted();) {
    const uint64_t steps = gate.respite_steps.load();
    if (steps == 0 || sighting.unchanged_for(steps, platform::now()) >= respite_silence_max) {
      gate.respite_steps.compare_exchange(steps, 0);
      break;
    }
    reached("exclusive.gives_respite");
    gate.takings.fetch_add(1);
    platform::sleep_for(deadline.nap(respite_nap));
  }
  gate.respite_steps.compare_exchange(first_steps, 0);  // it went unused. Work that goes on asks again
}

void ExclusiveGate::stop_waiting() noexcept {
  waiting_since_ = 0;
  heir_doublings_ = 0;
  if (heir_as_ != 0) region_->gate.heir.compare_exchange(std::exchange(heir_as_, 0), 0);
}

void ExclusiveGate::evict_own_tentative(const Region& region) {
  const uint64_t name = region->gate.holder.load();
  if ((name & tentative_bit) == 0 || name >> 32 != static_cast<uint32_t>(region.incarnation())) return;
  region->gate.holder.compare_exchange(name, 0);
  wake_sleepers(region);
}

std::optional<uint32_t> ExclusiveGate::holder(const Region& region) {
  const uint64_t name = region->gate.holder.load();
  return name == 0 ? std::nullopt : std::optional(slot_of(name));
}

}  // namespace wharf
