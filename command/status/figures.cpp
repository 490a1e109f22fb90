#include <algorithm>
#include <array>

#include "status/status.h"

namespace wharf::cli {
namespace {

constexpr auto all_figures = std::to_array<Figure>({
    {"ordered", "Position of the end of the log", &Stats::ordered, false},
    {"durable", "Position up to which commits are durable", &Stats::durable, false},
    {"confirmed", "Position up to which commits can be read", &Stats::confirmed, false},
    {"horizon", "Position up to which commits are in the main file", &Stats::horizon, false},
    {"generation", "Generation of the log", &Stats::generation, false},
    {"commits", "Commits", &Stats::commits, true},
    {"conflicts", "Commits refused for a conflict", &Stats::conflicts, true},
    {"commit_wait", "Time that commits waited to be durable", &Stats::commit_wait_ns, true,
     Figure::nanoseconds},
    {"flushes", "Flushes of the log", &Stats::flushes, true},
    {"flush", "Time spent flushing", &Stats::flush_ns, true, Figure::nanoseconds},
    {"longest_sync", "Longest sync of the log", &Stats::longest_sync_ns, false, Figure::nanoseconds},
    {"log_resets", "Resets of the log", &Stats::log_resets, true},
    {"checkpointed_pages", "Pages copied to the main file", &Stats::checkpointed_pages, true},
    {"damaged_reads", "Failed or wrong reads by checkpoints", &Stats::damaged_reads, true},
    {"log_repairs", "Damaged segments of the log that were mended", &Stats::log_repairs, true},
    {"log_doubts", "Unreadable places past the end of the log", &Stats::log_doubts, true},
    {"note_failures", "Failures to open or write the note of the log's end", &Stats::note_failures, true},
    {"commit_takeovers", "Turns taken from a stalled committer", &Stats::commit_takeovers, true},
    {"flush_takeovers", "Turns taken from a stalled flusher", &Stats::flush_takeovers, true},
    {"checkpoint_takeovers", "Turns taken from a stalled checkpointer", &Stats::checkpoint_takeovers, true},
    {"backlog", "Checkpoint lag: log not yet in the main file", &Stats::backlog_bytes, false, Figure::bytes},
    {"main_file", "Size of the main file", &Stats::main_file_bytes, false, Figure::bytes},
    {"log_file", "Size of the log file", &Stats::log_file_bytes, false, Figure::bytes},
    {"kept_log", "Part of the log file that is kept for standbys", &Stats::kept_log_bytes, false,
     Figure::bytes},
    {"lag_commits", "Commits by which this standby lags its primary", &Stats::lag_commits, false},
    {"retained", "Old versions kept for snapshots", &Stats::retained_bytes, false, Figure::bytes},
    {"busy_errors", "Calls that failed as busy", &Stats::busy_errors, true},
    {"unknown_outcomes", "Calls that left a commit's outcome unknown", &Stats::unknown_outcomes, true},
    {"failed_syncs", "Syncs that the disk failed", &Stats::failed_syncs, true},
    {"failed_writes", "Writes that the disk failed", &Stats::failed_writes, true},
    {"failed_reads", "Reads that the disk failed", &Stats::failed_reads, true},
    {"background_errors", "Errors in work that no caller waits for", &Stats::background_errors, true},
});

constexpr std::array shown_by_the_files = {
    &Stats::ordered,    &Stats::durable,       &Stats::confirmed,       &Stats::horizon,
    &Stats::generation, &Stats::backlog_bytes, &Stats::main_file_bytes, &Stats::log_file_bytes};

}  // namespace

std::vector<Figure> figures(const Status& status) {
  std::vector<Figure> known;
  for (const Figure& figure : all_figures) {
    if (status.sees_writers || std::ranges::count(shown_by_the_files, figure.field) != 0)
      known.push_back(figure);
  }
  return known;
}

std::string Figure::full_name() const {
  return std::string(name) + std::array{"", "_bytes", "_seconds"}[unit];
}

Status look_at(Database& database, std::optional<Counting> tables) {
  Status status{database.stats(), diagnose(database), {}};
  status.sees_writers =
      std::ranges::count(status.diagnosis.troubles, std::string("cannot_see"), &Trouble::cause) == 0;
  std::erase_if(status.diagnosis.handles,
                [&](const Attachment& one) { return one.number == status.diagnosis.own_handle; });
  if (tables) status.tables = table_sizes(database, *tables);
  return status;
}

}  // namespace wharf::cli
