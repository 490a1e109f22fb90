#include "diag/report.h"

#include "diag/troubles.h"
#include "platform/file.h"

namespace wharf::diag {
namespace {

using std::chrono::nanoseconds;

// Garbage in the state must not overflow it.
nanoseconds from_microseconds(uint64_t count) {
  return std::chrono::microseconds(std::min<uint64_t>(count, INT64_MAX / platform::microsecond));
}

CommitWaits waits_of(const WaitSums<uint64_t>& sums) {
  CommitWaits waits;
  for (size_t at = 0; at < sums.counts.size(); ++at) {
    waits.count += sums.counts[at];
    if (at < bucket_bounds.size()) waits.buckets.push_back({nanoseconds(bucket_bounds[at]), waits.count});
  }
  uint64_t total = 0;
  for (size_t phase = 0; phase < phase_names.size(); ++phase) {
    waits.phases.push_back({phase_names[phase], from_microseconds(sums.microseconds[phase])});
    total += sums.microseconds[phase];
  }
  waits.total = from_microseconds(total);
  return waits;
}

void for_each_error(const State& state,
                    const std::function<void(std::string_view, const ErrorEntry&)>& visit) {
  for (const ErrorEntry& entry : state.errors) {
    if (entry.name_hash.get() == 0) return;
    if (const auto name = entry.name.load(); name && entry.count.get() != 0) visit(name->view(), entry);
  }
}

}  // namespace

Report::Report(const Recorder& recorder, std::function<bool(uint64_t)> is_alive)
    : recorder_(recorder),
      state_(recorder.state()),
      is_alive_(std::move(is_alive)),
      now_(recorder.host_time(platform::now())),
      date_(static_cast<Nanos>(platform::file_time_now())) {}

nanoseconds Report::since(uint64_t time) const {
  return nanoseconds(now_ - std::min<uint64_t>(time, now_));
}

WallTime Report::wall_time(uint64_t time) const {
  return WallTime(std::chrono::duration_cast<WallTime::duration>(nanoseconds(date_) - since(time)));
}

std::optional<Identity> Report::owner_of(uint32_t slot, uint64_t incarnation) const {
  const std::optional<Identity> owner = incarnation != 0 ? state_.slots[slot].identity.load() : std::nullopt;
  return owner && owner->incarnation == incarnation ? owner : std::nullopt;
}

HandleInfo Report::info_of(const Identity& identity) {
  const auto [known, is_new] = handles_.try_emplace(identity.incarnation);
  HandleInfo& info = known->second;
  if (!is_new) return info;
  info.number = static_cast<uint32_t>(identity.incarnation);
  info.process_id = static_cast<int>(identity.process_id);
  info.program = identity.program.view();
  info.host = identity.host.view();
  info.label = identity.label.view();
  info.open = is_alive_(identity.incarnation);
  if (!info.open || identity.process_namespace == 0) return info;  // its id may be another's
  if (identity.process_namespace == recorder_.identity().process_namespace) {
    info.local_process_id = info.process_id;
  } else {
    if (!foreign_ones_) foreign_ones_ = platform::foreign_processes();
    for (const platform::ForeignProcess& one : *foreign_ones_) {
      if (one.process_namespace == identity.process_namespace && one.id == info.process_id)
        info.local_process_id = one.local_id;
    }
  }
  return info;
}

void Report::count_commits(uint32_t slot, Attachment& owner) const {
  owner.commits = std::max(owner.commits, state_.slots[slot].activity.handle_commits.get());
  owner.conflicts = std::max(owner.conflicts, state_.slots[slot].activity.handle_conflicts.get());
}

void Report::count_errors(Stats& stats) const {
  const std::map<std::string_view, uint64_t*> counts = {{"call.busy", &stats.busy_errors},
                                                        {"call.outcome_unknown", &stats.unknown_outcomes},
                                                        {"disk.sync", &stats.failed_syncs},
                                                        {"disk.read", &stats.failed_reads},
                                                        {"disk.write", &stats.failed_writes}};
  for_each_error(state_, [&](std::string_view name, const ErrorEntry& entry) {
    if (const auto count = counts.find(name); count != counts.end()) {
      *count->second = entry.count.get();
    } else if (is_background_error(name)) {
      stats.background_errors += entry.count.get();
    }
  });
}

std::vector<RecordedError> Report::errors() {
  std::vector<std::pair<HostTime, RecordedError>> found;
  for_each_error(state_, [&](std::string_view name, const ErrorEntry& entry) {
    auto& [latest, error] = found.emplace_back(0, RecordedError{std::string(name), entry.count.get()});
    for (const Sealed<ErrorNote>& sealed : entry.notes) {
      const std::optional<ErrorNote> note = sealed.load();
      if (!note || note->time < latest) continue;
      latest = note->time;
      error.last_time = wall_time(note->time);
      error.message = note->message.view();
      error.handle = info_of(note->handle);
    }
  });
  std::ranges::sort(found, std::greater(), &decltype(found)::value_type::first);
  std::vector<RecordedError> errors;
  errors.reserve(found.size());
  for (auto& [time, error] : found) errors.push_back(std::move(error));
  return errors;
}

std::vector<ConflictSite> Report::conflicts() {
  std::vector<ConflictSite> sites;
  for (size_t at = 0; at < State::conflict_sites; ++at) {
    const auto& entry = state_.conflicts.entries[at];
    const std::optional<ConflictNote> note = entry.load_detail();
    if (!note) continue;
    ConflictSite& site = sites.emplace_back(ConflictSite{.key = std::string(note->key.view()),
                                                         .key_is_cut = note->key.is_cut(),
                                                         .is_range = note->kind == ConflictNote::Kind::range,
                                                         .conflicts = entry.count.get(),
                                                         .recent_conflicts = entry.recent_weight.get(now_),
                                                         .last_time = wall_time(entry.last_at.get()),
                                                         .loser = info_of(note->loser)});
    if (note->kind != ConflictNote::Kind::list_of_tables) site.table = note->table.view();
    if (const std::optional<WriterNote> writer = state_.writers[at].load();
        writer && writer->name == note->name)
      site.writer = info_of(writer->writer);
  }
  std::ranges::sort(sites, std::greater(), [](const ConflictSite& site) {
    return std::pair(site.recent_conflicts, site.conflicts);
  });
  return sites;
}

std::vector<HoldUp> Report::hold_ups() {
  std::vector<HoldUp> found;
  for (const auto& entry : state_.hold_ups.entries) {
    const std::optional<HoldUpNote> note = entry.load_detail();
    if (!note) continue;
    found.push_back({.holder = info_of(note->holder),
                     .phase = phase_names[note->phase % phase_names.size()],
                     .waits = entry.count.get(),
                     .total = from_microseconds(entry.weight.get()),
                     .recent_total = from_microseconds(entry.recent_weight.get(now_)),
                     .last_time = wall_time(entry.last_at.get())});
  }
  std::ranges::sort(found, std::greater(),
                    [](const HoldUp& one) { return std::pair(one.recent_total, one.total); });
  return found;
}

std::vector<SlowTransaction> Report::slow_transactions() {
  std::vector<SlowTransaction> found;
  for (const SlowTally* tally : {&state_.large_transactions, &state_.slow_bodies}) {
    for (const SlowTally::Entry& entry : tally->entries) {
      const std::optional<SlowNote> note = entry.load_detail();
      if (!note) continue;
      found.push_back({.handle = info_of(note->handle),
                       .count = entry.count.get(),
                       .time = wall_time(note->ended_at),
                       .duration = nanoseconds(note->duration),
                       .longest_body = nanoseconds(note->longest_body),
                       .large = tally == &state_.large_transactions,
                       .exclusive = note->is_exclusive != 0,
                       .conflicts = note->conflicts,
                       .rows = note->rows,
                       .bytes = note->bytes});
    }
  }
  std::ranges::sort(found, std::greater(), &SlowTransaction::duration);
  return found;
}

Diagnosis Report::history() {
  Diagnosis diagnosis;
  diagnosis.time = wall_time(now_);
  diagnosis.recent_waits = waits_of(state_.waits.recent(now_));
  diagnosis.waits = waits_of(state_.waits.total());
  diagnosis.conflicts = conflicts();
  diagnosis.hold_ups = hold_ups();
  diagnosis.slow_transactions = slow_transactions();
  diagnosis.errors = errors();
  return diagnosis;
}

std::optional<OpenTransaction> Report::transaction_in(uint32_t slot, uint64_t incarnation,
                                                      const Surroundings& around) {
  const Activity& activity = state_.slots[slot].activity;
  OpenTransaction found;
  Phase phase{};
  uint64_t waits_for = 0;
  if (const uint64_t began_at = activity.began_at.get(); began_at != 0) {
    phase = static_cast<Phase>(activity.phase.get() % phase_names.size());
    waits_for = activity.waits_for.get();
    found.age = since(began_at);
    found.time_in_phase = since(activity.phase_began_at.get());
    found.large = activity.is_large.get() != 0;
    found.exclusive = activity.is_exclusive.get() != 0;
    found.conflicts = activity.conflicts.get();
    found.rows = activity.rows.get();
    found.bytes = activity.bytes.get();
  } else if (const uint64_t deferred = activity.deferred_position.get(); deferred > around.confirmed) {
    phase = deferred > around.durable ? Phase::flush : Phase::quorum;
    found.age = found.time_in_phase = since(activity.deferred_at.get());
  } else {
    return std::nullopt;
  }
  found.phase = name_of(phase);
  if (const std::optional<Identity> owner = owner_of(slot, incarnation)) found.handle = info_of(*owner);
  if (!found.handle.open) return std::nullopt;
  if (phase == Phase::flush && around.flusher) waits_for = *around.flusher + 1;
  if (phase == Phase::log_room && around.checkpointer) waits_for = *around.checkpointer + 1;
  if (waits_for == 0 || waits_for == slot + 1) return found;
  if (const auto holder = state_.slots[(waits_for - 1) % slots_in_all].identity.load())
    found.waits_for = info_of(*holder);
  return found;
}

}  // namespace wharf::diag
