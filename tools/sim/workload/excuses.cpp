#include "workload/excuses.h"

#include <algorithm>

#include "check/shared_state.h"
#include "files/side_names.h"

namespace wharf::sim {
namespace {

bool disk_trouble(const World& world, const Attempt& attempt) {
  return world.injector.io_error_since(attempt.start) || world.injector.disk_full_since(attempt.start);
}

bool may_time_out(const World& world, const Attempt& attempt) {
  return world.plan.impatient() || world.scheduler.process().paused_until >= attempt.start ||
         world.injector.io_error_since(attempt.start);
}

// An onlooker cannot write again what the disk has failed to store, so that lasts until a writer does.
bool onlooker_met_unstored_bytes(const World& world, const Error& error, const Attempt& attempt) {
  return world.scheduler.process().met_unstored_bytes_at >= attempt.start &&
         std::string_view(error.what()).find("the disk failed to store") != std::string_view::npos;
}

// A flush that stopped between its two copies keeps onlookers out until a writer recovers or commits. That recovery may come
// during the call.
bool onlooker_met_one_copy(const World& world, const Error& error, const Attempt& attempt) {
  if (!world.scheduler.process().looks_on ||
      std::string_view(error.what()).find("has only one copy") == std::string_view::npos)
    return false;
  const Injector& injector = world.injector;
  const auto has_fault_since = [&](Nanos time) {
    return injector.longest_calm_since(time) < world.now() - time || injector.killed_since(time) ||
           injector.io_error_since(time) || injector.disk_full_since(time) || world.copy_put_back_at >= time;
  };
  if (world.recovered_at >= attempt.start) return true;
  const auto later = world.durable_commit_calls.lower_bound(attempt.start);
  const Nanos committed_at = later == world.durable_commit_calls.begin() ? 0 : std::prev(later)->second;
  // One that wakes may put an older note back.
  const auto slept_through = [&](const Process& process) { return process.paused_until >= committed_at; };
  return has_fault_since(world.recovered_at) &&
         (has_fault_since(committed_at) || std::ranges::any_of(world.scheduler.processes(), slept_through));
}

// A failed call can put the log in doubt. Only a checkpoint and a new generation get past that, and those need room.
bool full_disk_keeps_log_in_doubt(World& world, const Error& error, const Attempt& attempt) {
  const StoredFile* const memory = world.memory_of(world.scheduler.process());
  return std::string_view(error.what()).find("the log before it may be damaged") != std::string_view::npos &&
         world.injector.disk_full_since(attempt.start) && world.injector.io_error_since(world.recovered_at) &&
         memory != nullptr && start_of_doubted_generation(*memory) <= world.injector.head_at_last_failure();
}

// They must have been in the way until the call's time was nearly up. The rest is for a recovery once they have gone.
bool kept_out_by_paused_holders(const World& world, const Attempt& attempt) {
  return world.scheduler.process().found_all_paused_at >= attempt.start + patient_timeout * 9 / 10;
}

// Only a call that writes, on a handle that came once the compaction had found itself alone, and only if someone
// needed a checkpoint or more room meanwhile.
bool held_up_by_truncate(const World& world, const Attempt& attempt) {
  return attempt.may_wait_for_exclusive && world.hold_ups.truncate_was_awaited_since(attempt.start) &&
         world.injector.truncate_paused_since(attempt.start, world.scheduler.process().attached_at);
}

// It gives up after three rounds, each of which must have met a new leak.
bool compaction_met_leaks(const World& world, const Error& error, const Attempt& attempt) {
  return std::string_view(error.what()).find("pages keep being lost") != std::string_view::npos &&
         world.hold_ups.leaks_since(attempt.start) >= 3;
}

bool excused(World& world, const Error& error, const Attempt& attempt) {
  const Injector& injector = world.injector;
  const bool interrupted = world.scheduler.process().interrupted_at >= attempt.start;
  switch (error.code()) {
    case Errc::busy:
      if (const std::optional<bool> has_cause = judge_kept_rows(world, error, attempt.start))
        return *has_cause;
      return may_time_out(world, attempt) || injector.disk_full_since(attempt.start) ||
             (attempt.opening && injector.recovery_paused_since(attempt.start)) ||
             (attempt.opening && kept_out_by_paused_holders(world, attempt)) ||
             (attempt.may_wait_for_exclusive && injector.exclusive_paused_since(attempt.start)) ||
             held_up_by_truncate(world, attempt) || onlooker_met_one_copy(world, error, attempt);
    case Errc::outcome_unknown:  // not for a full disk: a commit makes sure of its space first
      // It may have seen only an earlier epoch, or a sign of a rollback may have ended its own.
      if (says_forgotten(error))
        return (attempt.asks_about_what_was_seen || injector.has_reached("history.renews_epoch")) &&
               has_forgotten_epochs(world, attempt.ticket_time.value_or(attempt.start));
      return may_time_out(world, attempt) || interrupted ||
             full_disk_keeps_log_in_doubt(world, error, attempt);
    case Errc::interrupted:
      return interrupted;
    case Errc::conflict:
      return attempt.may_conflict && attempt.record != nullptr && world.history.overlapped(*attempt.record);
    case Errc::invalid_argument:  // the table has rows again
      return attempt.starting_bulk_load && world.history.overlapped(*attempt.record);
    case Errc::no_space:
      return injector.disk_full_since(attempt.start) ||
             world.scheduler.process().sync_lacked_space_at >= attempt.start;
    case Errc::io:
      return injector.io_error_since(attempt.start) || compaction_met_leaks(world, error, attempt) ||
             onlooker_met_unstored_bytes(world, error, attempt);
    case Errc::snapshot_expired:
      return world.plan.retention_is_tight() || disk_trouble(world, attempt);
    case Errc::not_found:
      return attempt.remembered_table != 0 && world.history.drop_attempted(attempt.remembered_table);
    default:
      return false;
  }
}

// Commits allocate the room that their checkpoint will need, in every file. The side files' reserves are allocated afresh in each session, and another process may hold a segment.
// The first commit may have come between the failure and its report.
bool checkpoint_should_have_had_room(const World& world, const Error& error) {
  const auto changed_something = [](const Record& record) {
    return record.outcome == Record::ordered && record.position != record.snapshot;
  };
  const std::string_view text = error.what();
  const bool in_main_file = text.find("(" + database_path + ": ") != std::string_view::npos;
  const bool one_calm_session = world.plan.processes == 1 && world.plan.rounds == 1 &&
                                !world.plan.faults.any() && world.plan.actions[Action::reopen] == 0 &&
                                world.injector.longest_calm_since(0) == world.now();
  return text.find("a checkpoint has no room") != std::string_view::npos &&
         (in_main_file || one_calm_session) && text.find("sync") == std::string_view::npos &&
         world.scheduler.thread().failed_after_a_commit &&
         std::ranges::any_of(world.history.records(), changed_something);
}

}  // namespace

std::optional<bool> judge_kept_rows(const World& world, const Error& error, Nanos since) {
  const std::string_view text = error.what();
  if (text.find("keeps erased rows for the archive") != std::string_view::npos)
    return world.archivist.has_written_status();
  if (text.find("an archive whose status is missing") != std::string_view::npos)
    return world.archivist.may_have_lacked_status(since);
  if (text.find("was left by another database or session") == std::string_view::npos) return std::nullopt;
  return world.files.has_had_name_with(concat(log_ending, "-"));
}

bool says_forgotten(const Error& error) {
  return std::string_view(error.what()).find("no longer known") != std::string_view::npos;
}

bool says_lost(const Error& error) {
  return !says_forgotten(error) &&
         std::string_view(error.what()).find("with ticket") != std::string_view::npos;
}

bool has_forgotten_epochs(const World& world, Nanos since) {
  const Injector& injector = world.injector;
  return injector.has_reached_since("history.forgets", since) &&
         (injector.disk_full_since(1) || injector.has_had_io_error());
}

void require_excuse(World& world, const Error& error, const Attempt& attempt) {
  world.count("error.", to_string(error.code()));
  world.trace("fails with ", to_string(error.code()), ": ", error.what());
  if (!excused(world, error, attempt) || checkpoint_should_have_had_room(world, error)) {
    world.violate("no fault justifies ", to_string(error.code()), ": ", error.what());
  }
}

}  // namespace wharf::sim
