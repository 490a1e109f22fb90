#include "txn/locks/lock_holder.h"

#include <bit>
#include <bitset>
#include <tuple>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "shared/spinner.h"

namespace wharf::txn {
namespace {

using platform::millisecond;
using platform::Nanos;
using Extent = LockSeat::Extent;
using Traits = LockSeat::Traits;
using Waiting = LockSeat::Waiting;

// A lock would lie idle while the first in line wakes. So newcomers may pass it, until it has slept behind this many holders.
constexpr uint32_t holders_before_insisting = 3;
constexpr Nanos holder_spin_max = 150 * platform::microsecond;
constexpr Nanos nap_behind_runner = millisecond;
constexpr Nanos nap_in_line = 4 * millisecond;
// A holder that last ran on the waiter's thread is stuck, unless the program moves its tasks among threads.
constexpr Nanos own_thread_wait_max = 50 * millisecond;

Extent extent_of(const LockSeat& seat) {
  return std::bit_cast<Extent>(seat.extent.load());
}

Traits traits_of(const LockSeat& seat) {
  const uint64_t word = seat.traits.get();
  return {(word & 1) != 0, (word & 2) != 0, (word & 4) != 0, (word & 8) != 0};
}

uint64_t word_of(Traits traits) {
  return (traits.is_exposed ? 1 : 0) | (traits.is_tentative ? 2 : 0) | (traits.insists ? 4 : 0) |
         (traits.is_novice ? 8 : 0);
}

Waiting wait_of(const LockSeat& seat) {
  return std::bit_cast<Waiting>(seat.wait.load());
}

LockTable::Place place_of(Waiting wait) {
  return {static_cast<uint32_t>(wait.seat), wait.ticket};
}

bool has_everything_listed(const LockSeat& seat) {
  return seat.tables_with_ranges.get() == Lock().table_bit();
}

}  // namespace

struct LockHolder::Summary {
  explicit Summary(std::span<const Lock> locks) {
    for (const Lock& lock : locks) {
      tables |= lock.table_bit();
      lock.is_key() ? keys |= lock.key_bit() : tables_with_ranges |= lock.table_bit();
    }
  }

  bool may_meet(const LockSeat& seat) const {
    return ((keys & seat.keys.get()) | (tables & seat.tables_with_ranges.get()) |
            (tables_with_ranges & seat.tables.get())) != 0;
  }

  uint64_t keys = 0, tables = 0, tables_with_ranges = 0;
};

// ---- Its own seat ----

void LockHolder::list_wants() {
  LockSeat& own = seat();
  platform::copy_shared(own.locks.data() + listed_, locks_.data() + listed_,
                        (locks_.size() - listed_) * sizeof(Lock));
  listed_ = locks_.size();
  wanted_ = {};
  wanted_heat_ = {};
  for (const Lock& lock : std::span(locks_).subspan(granted_)) {
    if (lock.is_everything() || lock.is_header()) continue;
    const uint32_t table = table_.numbers().number_of(lock.table());
    wanted_.add(table, lock.mode() == Lock::Mode::sole);
    wanted_heat_ = wanted_heat_ | table_.contests().note_lock(lock, table, place_.value().ticket);
  }
  own.thread.set(terms_.thread);
  own.asked.set(Uses(held_) |= wanted_, held_heat_ | wanted_heat_, terms_.outlook);
  const Summary summary(locks_);
  own.keys.set(summary.keys);
  own.tables.set(summary.tables);
  own.tables_with_ranges.set(summary.tables_with_ranges);
  set_busy(true);
}

void LockHolder::set_busy(bool is_busy) {
  traits_.is_tentative = !terms_.is_writer && !is_busy;
  if (place_ && !has_lost_locks() && seat().traits.get() != word_of(traits_))
    seat().traits.set(word_of(traits_));
}

void LockHolder::set_insists(bool insists) {
  if (std::exchange(traits_.insists, insists) != insists) seat().traits.set(word_of(traits_));
}

void LockHolder::set_granted(size_t count) {
  seat().extent.store(
      std::bit_cast<uint32_t>(Extent{static_cast<uint16_t>(listed_), static_cast<uint16_t>(count)}));
}

// For a seat with no request. Rivals may go on once it wants less.
void LockHolder::show_outlook(const Outlook& outlook) {
  LockSeat& own = seat();
  const Uses before = own.held.later.get();
  own.held.set(held_, held_heat_, outlook);
  if (before == outlook.later) return;
  own.asked.set(held_, held_heat_, outlook);
  const TableSet contested = table_.contests().contested();
  if ((before.any & contested) != (outlook.later.any & contested)) own.wake(LockSeat::for_turn);
}

void LockHolder::note_grant() {
  held_ |= wanted_;
  held_heat_ = held_heat_ | wanted_heat_;
  show_outlook(terms_.outlook);
  granted_ = locks_.size();
  if (!drop_outgrown_lock(locks_)) return;
  listed_ = --granted_;
  platform::copy_shared(&seat().locks[granted_ - 1], &locks_.back(), sizeof(Lock));
  set_granted(granted_);
}

void LockHolder::end_turn() {
  traits_.is_exposed = false;
  set_busy(true);
}

void LockHolder::release() noexcept {
  if (place_) table_.vacate(*place_);
  place_.reset();
  listed_ = granted_ = 0;
}

void LockHolder::end() noexcept {
  release();
  traits_ = {};
  terms_.is_writer = has_given_up_ = false;
}

// ---- Others' seats ----

// It may wait for a holder, and so for all that this one may wait for.
void LockHolder::find_reach(const TableSet& contested) {
  reach_ = {};
  std::bitset<LockTable::seats_max> is_counted;
  is_counted.set(place_.value().seat);
  for (Uses known;;) {
    const Uses all = (Uses(terms_.outlook.later) |= reach_.once) & Uses{contested, contested};
    if (std::exchange(known, all) == all) return;
    table_.for_each_taken([&](uint32_t index) {
      if (is_counted.test(index)) return;
      const LockSeat& other = table_.seat(index);
      const Extent extent = extent_of(other);
      if (extent.granted == 0 || other.standing(extent).uses.get().clashes_with(all).empty()) return;
      is_counted.set(index);
      reach_.add(other.standing(extent).later.get());
    });
  }
}

bool LockHolder::is_rival(const LockSeat::Standing& theirs) const {
  const Uses later = theirs.later.get();
  const TableSet ours = wanted_.clashes_with(later);
  if (ours.empty()) return false;
  const Uses awaited = reach_.without(later) |= terms_.outlook.later;
  return table_.contests().are_dangerous(ours, theirs.uses.get().clashes_with(awaited),
                                         wanted_heat_.is_cold() || theirs.is_cold.get() != 0);
}

std::optional<LockHolder::Obstacle> LockHolder::obstacle_in(uint32_t index, const Summary& wants) const {
  const LockSeat& other = table_.seat(index);
  const bool may_meet = wants.may_meet(other);
  const uint64_t ticket = other.ticket.load();
  const Extent extent = extent_of(other);
  if (ticket == 0 || extent.listed == 0 || !(may_meet || may_have_rivals_)) return std::nullopt;
  const auto is_ahead = [&](bool is_unlike) {
    if (extent.granted == extent.listed || (patience_ && patience_->jumps_queue)) return false;
    const uint64_t own = place_.value().ticket;
    if (is_unlike) return other.closed_at.get() != 0 && other.closed_at.get() <= own;
    return ticket < own && ((patience_ && patience_->has_slept) || traits_of(other).insists);
  };

  if (may_meet) {
    const bool is_exclusive = has_everything_listed(other), is_unlike = is_exclusive != wants_everything();
    // A request for everything waits for every holder, and so for this one.
    const bool heeds_request = is_ahead(is_unlike) && !(is_exclusive && granted_ != 0);
    const size_t count =
        std::min<size_t>(heeds_request ? extent.listed : extent.granted, LockSeat::locks_max);
    for (size_t at = 0; at < count; ++at) {
      Lock theirs;
      platform::copy_shared(&theirs, &other.locks[at], sizeof theirs);
      for (const Lock& ours : std::span(locks_).subspan(granted_)) {
        if (!ours.conflicts_with(theirs)) continue;
        const bool is_granted = at < extent.granted;
        return Obstacle{{index, ticket}, extent,    is_granted, is_granted && is_exclusive,
                        false,           is_unlike, ours,       theirs};
      }
    }
  }

  if (!may_have_rivals_ || (patience_ && std::ranges::count(patience_->skipped, ticket) != 0))
    return std::nullopt;
  const LockSeat::Standing& standing = other.standing(extent);
  const bool is_granted = extent.granted != 0 && is_rival(standing);
  if (!is_granted && (extent.granted == extent.listed || !is_rival(other.asked))) return std::nullopt;
  const bool is_unlike = (is_granted ? standing : other.asked).step.get() != terms_.outlook.step;
  if (!is_granted && !is_ahead(is_unlike)) return std::nullopt;
  return Obstacle{{index, ticket}, extent, is_granted, false, true, is_unlike};
}

// Behind one of its own group it shares that one's place, unless a rival has closed the way to it.
std::optional<LockHolder::Obstacle> LockHolder::find_obstacle() {
  const TableSet contested = table_.contests().contested();
  may_have_rivals_ = !(wanted_.any & contested).empty() && !(terms_.outlook.later.any & contested).empty();
  if (may_have_rivals_) find_reach(contested);
  const Summary wants{std::span(locks_).subspan(granted_)};
  std::optional<Obstacle> nearest;
  bool is_behind_exclusive = false, is_behind_rival = false, is_shut_out = false;
  const auto nearness = [](const Obstacle& obstacle) {
    return std::pair(!obstacle.is_granted, obstacle.place.ticket);
  };
  table_.for_each_taken([&](uint32_t index) {
    if (index == place_.value().seat) return;
    const std::optional<Obstacle> found = obstacle_in(index, wants);
    if (!found) return;
    is_behind_exclusive = is_behind_exclusive || found->is_exclusive;
    if (found->is_unlike) (found->is_granted ? is_behind_rival : is_shut_out) = true;
    if (!nearest || nearness(*found) > nearness(*nearest)) nearest = found;
  });
  if (!nearest) return std::nullopt;
  patience().is_behind_exclusive = is_behind_exclusive;
  if (closed_at_ == 0) {
    if (!is_shut_out && !nearest->is_unlike && !nearest->is_granted)
      closed_at_ = table_.seat(nearest->place.seat).closed_at.get();
    if (closed_at_ == 0 && is_behind_rival) closed_at_ = table_.next_ticket();
    if (closed_at_ != 0) seat().closed_at.set(closed_at_);
  }
  return nearest;
}

// ---- Deadlocks ----

// Waits are far more common than deadlocks, so they give warning. Those for a whole table would keep it contested for good.
void LockHolder::learn_from_wait(const Obstacle& obstacle) const {
  const LockSeat& other = table_.seat(obstacle.place.seat);
  const Lock& theirs = obstacle.theirs;
  if (!obstacle.is_granted || obstacle.is_for_turn || obstacle.is_unlike || theirs.is_header() ||
      theirs.is_whole_table() || obstacle.ours.is_whole_table() || traits_.is_novice ||
      traits_of(other).is_novice)
    return;
  const uint32_t table = table_.numbers().number_of(theirs.table());
  table_.contests().note_wait(table, place_.value().ticket);
  const LockSeat::Standing& standing = other.standing(obstacle.extent);
  if (!traits_.is_exposed || !held_.clashes_with(standing.later.get()).has(table)) return;
  const auto might_want = [&](const Lock& held) {
    return held.table() == theirs.table() && !held.is_header() &&
           (standing.directions.get() & Outlook::direction_bit(theirs, held)) != 0;
  };
  if (std::ranges::none_of(std::span(locks_).first(granted_), might_want)) return;
  reached("locks.nearly_deadlocked");
  table_.contests().note_tangle(table);
}

void LockHolder::learn_from_deadlock(std::span<const LockTable::Place> members) const {
  TableSet tables;
  for (const LockTable::Place member : members) {
    const auto table =
        static_cast<uint32_t>(table_.seat(member.seat).awaited_table.get() % TableSet::numbers);
    if (tables.has(table)) table_.contests().note_tangle(table);
    tables |= TableSet::of(table);
  }
  table_.contests().note_deadlock(tables);
  const auto is_cold = [&](LockTable::Place member) {
    return table_.seat(member.seat).held.is_cold.get() != 0;
  };
  if (std::ranges::any_of(members, is_cold)) table_.contests().note_cold_deadlock();
}

// Returns whether to look again at once. In order of preference, a member jumps a queue, or skips a turn, or one that has shown
// nothing loses its locks, or the youngest does.
bool LockHolder::break_cycle(const Obstacle& obstacle) {
  std::vector<LockTable::Place> members{place_.value()};
  std::optional<Waiting> queued;
  bool has_turn = obstacle.is_for_turn;
  for (LockTable::Place next = obstacle.place; next.ticket != members.front().ticket;) {
    const Waiting wait = wait_of(table_.seat(next.seat));
    if (wait.ticket == 0 || !table_.is_held(next) || members.size() > table_.seat_count()) return false;
    if (extent_of(table_.seat(wait.seat)).granted < wait.granted) return false;
    members.push_back(next);
    if (wait.is_queued != 0) queued = wait;
    has_turn = has_turn || wait.is_for_turn != 0;
    next = place_of(wait);
  }
  if (extent_of(table_.seat(obstacle.place.seat)).granted < obstacle.extent.granted) return true;
  if (!obstacle.is_granted) {
    reached("locks.jumps_queue");
    return patience().jumps_queue = true;
  }
  if (queued) return table_.seat(queued->seat).wake_waiters(), false;
  // If they skipped by turns, each would take rows that the other may want. So the one that is furthest on skips them all.
  const LockTable::Place skipper = std::ranges::max(members, {}, [&](LockTable::Place member) {
    const LockSeat& its = table_.seat(member.seat);
    return std::tuple(wait_of(its).is_for_turn != 0, extent_of(its).granted, ~member.ticket);
  });
  if (skipper.ticket == members.front().ticket && obstacle.is_for_turn) {
    reached("locks.skips_turn");
    return patience().skipped.push_back(obstacle.place.ticket), true;
  }
  if (has_turn) return table_.seat(wait_of(table_.seat(skipper.seat)).seat).wake(LockSeat::for_turn), false;

  // Two members that find it at once must choose the same.
  const auto traits = [&](LockTable::Place member) { return traits_of(table_.seat(member.seat)); };
  const LockTable::Place victim = std::ranges::max(members, {}, [&](LockTable::Place member) {
    return std::pair(!traits(member).is_exposed, member.ticket);
  });
  reached("locks.deadlock");
  const auto is_exclusive = [&](LockTable::Place member) {
    return has_everything_listed(table_.seat(member.seat));
  };
  if (traits(victim).is_exposed && std::ranges::none_of(members, is_exclusive)) learn_from_deadlock(members);
  table_.vacate(victim);
  return true;
}

// ---- Waiting ----

LockHolder::Patience& LockHolder::patience() {
  return patience_ ? *patience_ : patience_.emplace(*more_time_);
}

bool LockHolder::should_run(const Obstacle& obstacle) const {
  const Waiting its_wait = wait_of(table_.seat(obstacle.place.seat));
  return its_wait.ticket == 0 || !table_.is_held(place_of(its_wait));
}

LockHolder::Verdict LockHolder::judge(const Obstacle& obstacle) {
  LockSeat& own = seat();
  const LockSeat& other = table_.seat(obstacle.place.seat);
  Patience& waiting = patience();
  if (!obstacle.is_for_turn && !obstacle.theirs.is_everything())
    own.awaited_table.set(table_.numbers().number_of(obstacle.theirs.table()));
  const auto wait =
      std::bit_cast<uint64_t>(Waiting{obstacle.place.ticket, obstacle.extent.granted, obstacle.place.seat,
                                      obstacle.is_granted ? 0U : 1U, obstacle.is_for_turn ? 1U : 0U});
  if (own.wait.load() != wait) {
    own.wait.store(wait);
    learn_from_wait(obstacle);
  }
  own.naps.set(own.naps.get() + 1);
  if (break_cycle(obstacle)) return Verdict::look_again;

  const bool is_exclusive = obstacle.is_granted && waiting.is_behind_exclusive;
  const auto take_its_locks = [&](bool may) {
    if (may) table_.vacate(obstacle.place);
    return may ? Verdict::look_again : Verdict::give_up;
  };
  const Nanos now = platform::now();
  const Nanos idle = waiting.sighting.unchanged_for(obstacle.place.ticket << 20 ^ other.naps.get(), now);
  const bool is_on_own_thread = other.thread.get() == terms_.thread &&
                                (idle >= own_thread_wait_max || (terms_.thread == platform::thread_tag() &&
                                                                 !platform::program_has_threads()));
  // A turn is not worth another's locks.
  if (is_on_own_thread && obstacle.is_for_turn)
    return waiting.skipped.push_back(obstacle.place.ticket), Verdict::look_again;
  if (is_on_own_thread) return reached("locks.held_by_own_thread"), take_its_locks(!is_exclusive);
  if (idle >= (should_run(obstacle) ? nap_behind_runner : 2 * nap_in_line)) {
    const LockTable::Health health = table_.health_of(other);
    const bool is_doubtful = health == LockTable::Health::unknown || traits_of(other).is_tentative;
    if (health == LockTable::Health::stopped || (is_doubtful && idle >= doubtful_wait_max))
      return reached("locks.holder_stopped"), take_its_locks(true);
  }
  if (terms_.may_only_read && waiting.obstacle.unchanged_for(obstacle.place.ticket, now) >= doubtful_wait_max)
    return Verdict::give_up;
  // Behind another exclusive transaction, the caller's own time is all that there is.
  const bool needs_no_minimum =
      waiting.is_behind_exclusive && wants_everything() && terms_.wait_min != Deadline::forever;
  if ((needs_no_minimum || waiting.waited() >= terms_.wait_min) && waiting.granted.passed())
    return reached("locks.gave_up"), take_its_locks(obstacle.is_granted && !is_exclusive);
  return Verdict::wait;
}

bool LockHolder::has_moved(const Obstacle& obstacle) const {
  const LockSeat& other = table_.seat(obstacle.place.seat);
  const Extent extent = extent_of(other);
  return !table_.is_held(obstacle.place) || extent.granted < obstacle.extent.granted ||
         (obstacle.is_for_turn && !is_rival(obstacle.is_granted ? other.standing(extent) : other.asked));
}

// Returns whether it is the first in line, and has slept.
bool LockHolder::note_rest() {
  Patience& waiting = patience();
  const Obstacle& obstacle = obstacle_.value();
  const bool is_first = waiting.has_slept && obstacle.is_granted;
  if (is_first && std::exchange(waiting.last_holder, obstacle.place.ticket) != obstacle.place.ticket)
    ++waiting.holders;
  return is_first;
}

// One nap.
void LockHolder::rest() {
  const Obstacle& obstacle = obstacle_.value();
  LockSeat& other = table_.seat(obstacle.place.seat);
  Patience& waiting = patience();
  const bool is_running = should_run(obstacle);
  const bool is_first = note_rest();
  const Spinner spinner(table_.region()->flush.spin);
  // A whole group waits for its turn, and would take all the cores.
  if (is_running && !obstacle.is_unlike &&
      std::exchange(waiting.spun_for, obstacle.place.ticket) != obstacle.place.ticket &&
      (waiting.has_slept || waiting.waited() < holder_spin_max) && spinner.is_allowed()) {
    set_insists(is_first || traits_.insists);
    if (spinner.until([&] { return has_moved(obstacle); }, holder_spin_max)) return;
  }
  set_insists(waiting.holders >= holders_before_insisting);
  if (!std::exchange(waiting.has_slept, true))
    return reached("locks.begins_waiting");  // and finds its place in line
  platform::Atomic<uint32_t>& word =
      other.signals[obstacle.is_for_turn ? LockSeat::for_turn : LockSeat::for_locks];
  const uint32_t signal = word.load();
  if (word.compare_exchange(signal, signal | 1) && !has_moved(obstacle) &&
      (obstacle.is_granted || extent_of(other) == obstacle.extent))
    platform::futex_wait(word, signal | 1, is_running ? nap_behind_runner : nap_in_line);
}

void LockHolder::ask(const Terms& terms, uint32_t preferred_seat, const MoreTime& more_time) {
  terms_ = terms;
  preferred_seat_ = preferred_seat;
  more_time_ = &more_time;
  traits_.is_exposed = traits_.is_exposed || terms.will_show;
  traits_.is_novice = terms.is_novice;
  patience_.reset();
}

// It has as much time as for a holder that is running.
void LockHolder::take_seat(bool may_wait) {
  place_.reset();
  const auto is_out_of_time = [this] {
    Patience& waiting = patience();
    if (terms_.may_only_read) return waiting.waited() >= doubtful_wait_max;
    return waiting.waited() >= terms_.wait_min && waiting.granted.passed();
  };
  if (has_given_up_) {
    place_ = table_.sit(preferred_seat_);
  } else if (may_wait) {
    place_ = await_seat(table_, preferred_seat_, doubtful_wait_max, is_out_of_time);
    has_given_up_ = !place_;
  } else {
    SeatRequest& request = seat_request_ ? *seat_request_ : seat_request_.emplace(table_);
    place_ = request.poll(preferred_seat_);
    has_given_up_ = !place_ && (request.standstill() >= doubtful_wait_max || is_out_of_time());
    if (place_ || has_given_up_) seat_request_.reset();
  }
}

bool LockHolder::try_grant(bool may_wait) {
  if (locks_.size() == granted_ && !has_lost_locks()) {
    if (place_) seat().thread.set(terms_.thread), show_outlook(terms_.outlook);
    return true;
  }
  for (;;) {
    obstacle_.reset();
    if (!place_ || has_lost_locks()) {
      listed_ = granted_ = closed_at_ = 0;
      held_ = {};
      held_heat_ = {};
      take_seat(may_wait);
      if (!place_) return has_given_up_;
    }
    const bool is_new = listed_ < locks_.size();
    if (is_new) list_wants();
    if (!is_new && !has_given_up_) obstacle_ = find_obstacle();
    if (!obstacle_) {
      const bool has_waited = patience_.has_value();
      if (has_waited) seat().wait.store(0);
      set_granted(listed_);
      if (!has_given_up_) obstacle_ = find_obstacle();
      if (obstacle_) set_granted(granted_);
      // Those that saw it granted may go first after all. Or the next in line gets ready.
      if (obstacle_ || has_waited) seat().wake_waiters();
      if (!obstacle_) break;
    }
    const Verdict verdict = judge(*obstacle_);
    if (verdict == Verdict::wait) return false;
    has_given_up_ = has_given_up_ || verdict == Verdict::give_up;
  }
  if (std::exchange(closed_at_, 0) != 0) seat().closed_at.set(0);
  note_grant();
  return true;
}

void LockHolder::stop_waiting() noexcept {
  traits_.insists = false;
  set_busy(false);
}

void LockHolder::await_grant() {
  const ScopeExit at_end([&]() noexcept { stop_waiting(); });
  while (!try_grant(/*may_wait=*/true)) rest();
}

bool LockHolder::poll() {
  if (patience_ && platform::now() < patience_->look_at && obstacle_ && !has_moved(*obstacle_)) return false;
  if (try_grant(/*may_wait=*/false)) return stop_waiting(), true;
  Patience& waiting = patience();
  if (!obstacle_) return false;
  note_rest();
  set_insists(waiting.holders >= holders_before_insisting);
  if (!std::exchange(waiting.has_slept, true)) return reached("locks.begins_waiting"), poll();
  waiting.look_at = platform::now() + (should_run(*obstacle_) ? nap_behind_runner : nap_in_line);
  return false;
}

}  // namespace wharf::txn
