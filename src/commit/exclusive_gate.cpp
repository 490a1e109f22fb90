#include "commit/exclusive_gate.h"

#include <mutex>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "log/log.h"
#include "shared/waiting.h"

namespace wharf {
namespace {

using platform::microsecond;
using platform::millisecond;
using platform::Nanos;

constexpr Nanos gate_spin_max = 30 * microsecond;
constexpr Nanos probe_interval = 10 * millisecond;
constexpr Nanos heir_after = 2 * millisecond;
constexpr Nanos heir_patience = 500 * microsecond;
constexpr int heir_doublings_shift = 16;  // of GateState::heir
constexpr uint64_t heir_doublings_max = 8;
constexpr uint32_t sleepers_bit = 1;  // of GateState::signal

static_assert(limits::slots_max < UINT16_MAX);

uint32_t slot_of(uint64_t name) {
  return (static_cast<uint16_t>(name) - 1U) % limits::slots_max;
}

uint32_t lifeline_slot_of(uint64_t name) {
  return static_cast<uint16_t>(name >> 16) % limits::slots_max;
}

void wake_sleepers(const Region& region) {
  const uint32_t signal = region->gate.signal.load();
  if ((signal & sleepers_bit) != 0 && region->gate.signal.compare_exchange(signal, signal + 1)) {
    platform::futex_wake(region->gate.signal);
  }
}

}  // namespace

uint32_t HandleLifeline::hold() {
  const std::lock_guard lock(mutex_);
  if (!lifeline_) {
    slot_.emplace(region_);
    (*slot_)->lifeline.store(0);  // an earlier owner's may be cut
    (*slot_)->lifeline_namespace.store(platform::process_namespace() ^ region_.incarnation());
    lifeline_.emplace((*slot_)->lifeline);
  }
  lifeline_->hold();
  return slot_->index();
}

ExclusiveGate::ExclusiveGate(const Region& region, HandleLifeline& lifeline, uint32_t slot)
    : region_(region), lifeline_(lifeline), name_(region.incarnation() << 32 | (slot + 1)) {}

void ExclusiveGate::acquire(const Deadline& deadline) {
  if (held_as_ != 0) return;
  const uint64_t name = name_ | lifeline_.hold() << 16;
  const ScopeExit unless_held([&]() noexcept {
    if (held_as_ == 0) lifeline_.release();
  });
  do {
    wait_until_open(deadline);
    make_way_for_heir(deadline);
  } while (!region_->gate.holder.compare_exchange(0, name));
  held_as_ = name;
  stop_waiting();
  fence_committers(region_);
}

void ExclusiveGate::release() noexcept {
  if (held_as_ == 0) return;
  region_->gate.holder.compare_exchange(std::exchange(held_as_, 0), 0);
  wake_sleepers(region_);
  lifeline_.release();
}

// The lifeline is quick. The file lock is sure: it needs no thread, and outlasts the reuse of the slot.
bool ExclusiveGate::is_dead(uint64_t holder) const {
  const Slot& slot = region_->slots[lifeline_slot_of(holder)];
  if ((slot.lifeline.load() & platform::Lifeline::cut) != 0) return true;
  if (!region_.alive(region_.incarnation() >> 32 << 32 | holder >> 32)) return true;
  const uint32_t its_namespace = slot.lifeline_namespace.load() ^ holder >> 32;
  return its_namespace != 0 && its_namespace == platform::process_namespace() &&
         platform::is_dumping_core(static_cast<int>(slot.process_id.get()), slot.lifeline.load());
}

void ExclusiveGate::fail_taken_for_dead() const {
  region_.check_exactly();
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
  wait_behind(look, gate_spin_max, [&] { sleep_while_held(holder, deadline); });
}

void ExclusiveGate::sleep_while_held(uint64_t holder, const Deadline& deadline) {
  const uint32_t before = region_->gate.signal.load();
  const uint32_t signal = before | sleepers_bit;
  if (!region_->gate.signal.compare_exchange(before, signal)) return;
  if (region_->gate.holder.load() != holder) return;
  platform::futex_wait(region_->gate.signal, signal, deadline.nap(probe_interval));

  if (region_->gate.holder.load() == holder && is_dead(holder)) {
    reached("exclusive.holder_dead");
    region_->gate.holder.compare_exchange(holder, 0);
    wake_sleepers(region_);
    return;
  }
  const Slot& slot = region_->slots[slot_of(holder)];
  try {
    deadline.check(region_.path(), "the exclusive transaction of process ", slot.process_id.get(), " (",
                   program_of(slot), ")");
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

void ExclusiveGate::stop_waiting() noexcept {
  waiting_since_ = 0;
  heir_doublings_ = 0;
  if (heir_as_ != 0) region_->gate.heir.compare_exchange(std::exchange(heir_as_, 0), 0);
}

std::optional<uint32_t> ExclusiveGate::holder(const Region& region) {
  const uint64_t name = region->gate.holder.load();
  return name == 0 ? std::nullopt : std::optional(slot_of(name));
}

}  // namespace wharf
