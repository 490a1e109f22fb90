#include "diag/stopwatch.h"

#include <utility>

#include "diag/state.h"

namespace wharf::diag {
namespace {

using platform::microsecond;
using platform::millisecond;

constexpr Nanos noted_body_min = 10 * millisecond;
constexpr Nanos noted_hold_up_min = 5 * millisecond;
constexpr Nanos slowest_is_kept_for = 30 * platform::second;
constexpr Nanos sample_interval = 100 * millisecond;

}  // namespace

Stopwatch::Stopwatch(const Recorder& recorder, uint32_t slot)
    : recorder_(recorder), slot_(slot), activity_(recorder.state().slots[slot].activity) {}

void Stopwatch::begin_attempt(Nanos now) noexcept {
  if (is_running()) return enter(Phase::body, now);
  run_ = {.began_at = now, .phase_began_at = now};
  activity_.is_large.set(0);
  activity_.is_exclusive.set(0);
  activity_.conflicts.set(0);
  activity_.rows.set(0);
  activity_.bytes.set(0);
  activity_.phase.set(index_of(Phase::body));
  activity_.phase_began_at.set(recorder_.host_time(now));
  activity_.began_at.set(recorder_.host_time(now));
}

void Stopwatch::enter(Phase phase, Nanos now) noexcept {
  if (!is_running()) return;
  if (run_.culprit != 0) blame(now);
  const Nanos time = now - std::exchange(run_.phase_began_at, now);
  run_.times[index_of(run_.phase)] += time;
  if (run_.phase == Phase::body) run_.longest_body = std::max(run_.longest_body, time);
  run_.phase = run_.is_large && phase == Phase::ordering ? Phase::large : phase;
  activity_.phase_began_at.set(recorder_.host_time(now));
  activity_.phase.set(index_of(run_.phase));
}

void Stopwatch::await_quorum_for(uint64_t position) noexcept {
  if (!is_running()) return;
  const Nanos now = platform::now();
  const uint64_t ago = recorder_.state().flushes.time_since(position, recorder_.host_time(now));
  enter(Phase::quorum, now - static_cast<Nanos>(std::min<uint64_t>(ago, now - run_.phase_began_at)));
}

void Stopwatch::note_large() noexcept {
  run_.is_large = true;
  activity_.is_large.set(1);
  enter(Phase::large);
}

void Stopwatch::lose_attempt() noexcept {
  if (!is_running()) return;
  enter(run_.phase, platform::now());
  for (const Phase work : {Phase::body, Phase::ordering, Phase::large})
    run_.times[index_of(Phase::lost_attempts)] += std::exchange(run_.times[index_of(work)], 0);
  activity_.conflicts.set(activity_.conflicts.get() + 1);
  activity_.handle_conflicts.set(recorder_.count_conflict());
}

void Stopwatch::waits_for(uint32_t slot) noexcept {
  if (!is_running()) return;
  const uint32_t culprit = recorder_.head_of_line(slot) + 1;
  if (run_.culprit != 0 && run_.culprit != culprit) blame(platform::now());
  run_.culprit = culprit;
  activity_.waits_for.set(slot + 1);
}

[[gnu::cold, gnu::noinline]] void Stopwatch::blame(Nanos now) noexcept {
  activity_.waits_for.set(0);
  const Nanos time = now - std::max(std::exchange(run_.blamed_until, now), run_.phase_began_at);
  const uint32_t slot = std::exchange(run_.culprit, 0) - 1;
  if (time < noted_hold_up_min) return;
  State& state = recorder_.state();
  const std::optional<Identity> holder = state.slots[slot].identity.load();
  if (!holder) return;
  const uint64_t name = tally_name(bytes_of(holder->incarnation), index_of(run_.phase));
  if (auto* const entry = state.hold_ups.add(name, time / microsecond, recorder_.host_time(now)))
    entry->detail.store({name, *holder, index_of(run_.phase)});
}

[[gnu::cold, gnu::noinline]] void Stopwatch::note_slow(Nanos now) const noexcept {
  const Identity& own = recorder_.identity();
  const SlowNote note{
      .name = tally_name(bytes_of(own.incarnation), 0),
      .handle = own,
      .ended_at = recorder_.host_time(now),
      .duration = now - run_.began_at,
      .longest_body = run_.longest_body,
      .own_work = run_.longest_body + (run_.is_large ? run_.times[index_of(Phase::large)] : 0),
      .is_exclusive = activity_.is_exclusive.get(),
      .conflicts = activity_.conflicts.get(),
      .rows = activity_.rows.get(),
      .bytes = activity_.bytes.get()};
  SlowTally& tally = run_.is_large ? recorder_.state().large_transactions : recorder_.state().slow_bodies;
  SlowTally::Entry* const entry = tally.add(note.name, note.own_work / microsecond, note.ended_at);
  if (entry == nullptr) return;
  const std::optional<SlowNote> kept = entry->load_detail();
  if (!kept || 2 * note.own_work >= kept->own_work || note.ended_at - kept->ended_at > slowest_is_kept_for)
    entry->detail.store(note);
}

Nanos Stopwatch::end(uint32_t commits) noexcept {
  const Nanos now = platform::now();
  enter(run_.phase, now);
  if (run_.is_large || run_.longest_body >= noted_body_min) note_slow(now);
  if (commits != 0) activity_.handle_commits.set(recorder_.count_commits(commits));
  activity_.began_at.set(0);
  run_.began_at = 0;
  return now;
}

void Stopwatch::finish(uint32_t commits) noexcept {
  if (!is_running()) return;
  const HostTime now = recorder_.host_time(end(commits));
  if (commits != 0) recorder_.state().waits.add(slot_, run_.times, commits, now);
}

void Stopwatch::finish_deferred(uint32_t commits, uint64_t position) noexcept {
  if (!is_running()) return;
  const Nanos began_at = run_.began_at;
  const Nanos now = end(commits);
  if (commits == 0) return;
  activity_.deferred_at.set(recorder_.host_time(now));
  activity_.deferred_position.set(position);
  recorder_.defer({position, began_at, now, commits, slot_, run_.times});
}

void Stopwatch::give_up() noexcept {
  const HostTime now = recorder_.host_time(end(0));
  if (run_.phase != Phase::body) recorder_.state().waits.add(slot_, run_.times, 1, now);
}

void Stopwatch::take_over(Stopwatch& other) noexcept {
  run_ = std::exchange(other.run_, {});
  for (const auto word :
       {&Activity::phase, &Activity::phase_began_at, &Activity::is_large, &Activity::is_exclusive,
        &Activity::conflicts, &Activity::rows, &Activity::bytes, &Activity::began_at})
    (activity_.*word).set((other.activity_.*word).get());
  other.activity_.began_at.set(0);
}

bool Stopwatch::is_sample_due() noexcept {
  if (run_.phase_began_at < sample_due_at_) return false;
  sample_due_at_ = run_.phase_began_at + sample_interval;
  return true;
}

}  // namespace wharf::diag
