// What people read. Every text that came from a process or from the shared memory goes through `escaped`.
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "formats/bytes.h"
#include "status/status.h"
#include "terminal.h"

namespace wharf::cli {
namespace {

using namespace std::chrono_literals;
using Row = std::vector<std::string>;

constexpr size_t rows_in_stat = 10;
constexpr size_t rows_in_top = 3;
constexpr std::chrono::nanoseconds notable_age = 50ms;

std::string size_of(uint64_t bytes) {
  return size_text(static_cast<double>(bytes));
}

std::string time_text(std::chrono::nanoseconds time) {
  const double seconds = seconds_in(time);
  if (time >= 2h) return fmt::format("{:.1f} h", seconds / 3600);
  return time >= 1s ? fmt::format("{:.1f} s", seconds)
                    : fmt::format("{:.{}f} ms", seconds * 1e3, time >= 10ms ? 0 : 2);
}

// Nothing if there are no items. Each column has '<' or '>' for its alignment, and then its title.
template <class Item>
std::string listing(std::string_view heading, Row columns, const std::vector<Item>& items, size_t rows_max,
                    const auto& row_of) {
  if (items.empty()) return "";
  std::vector<Row> rows(1);
  for (const std::string& column : columns) rows[0].push_back(column.substr(1));
  for (const Item& item : std::span(items).first(std::min(rows_max, items.size())))
    rows.push_back(row_of(item));
  for (size_t column = 0; column < columns.size(); ++column) {
    size_t width = 0;
    for (const Row& row : rows) width = std::max(width, row[column].size());
    for (Row& row : rows) {
      if (columns[column][0] == '>') {
        row[column] = fmt::format("{:>{}}", row[column], width);
      } else if (column + 1 < columns.size()) {
        row[column] = fmt::format("{:<{}}", row[column], width);
      }
    }
  }
  std::string text = fmt::format(
      "\n{}{}\n", heading, items.size() > rows_max ? fmt::format(" ({} of {})", rows_max, items.size()) : "");
  for (const Row& row : rows) text += fmt::format("  {}\n", fmt::join(row, "  "));
  return text;
}

std::string quantile_text(const CommitWaits& waits, double share) {
  for (const CommitWaits::Bucket& bucket : waits.buckets) {
    if (static_cast<double>(bucket.count) >= share * static_cast<double>(waits.count))
      return "< " + time_text(bucket.up_to);
  }
  return "> " + time_text(waits.buckets.back().up_to);
}

std::string waits_text(std::string_view heading, CommitWaits waits) {
  if (waits.count == 0) return fmt::format("{}: none\n", heading);
  std::ranges::stable_sort(waits.phases, std::greater(), &CommitWaits::Share::time);
  std::vector<std::string> shares;
  for (const CommitWaits::Share& share : waits.phases) {
    const double percent = 100 * seconds_in(share.time) / seconds_in(std::max(waits.total, 1ns));
    if (percent > 0.5) shares.push_back(fmt::format("{} {:.0f}%", share.phase, percent));
  }
  return fmt::format("{}: {}\n  mean {}, p50 {}, p99 {}, p99.9 {}, longest {}\n  spent in {}\n", heading,
                     waits.count, time_text(waits.total / waits.count), quantile_text(waits, 0.5),
                     quantile_text(waits, 0.99), quantile_text(waits, 0.999), quantile_text(waits, 1),
                     fmt::join(shares, ", "));
}

CommitWaits waits_between(const CommitWaits& before, CommitWaits now) {
  now.count -= before.count;
  now.total -= before.total;
  for (size_t at = 0; at < now.buckets.size(); ++at) now.buckets[at].count -= before.buckets[at].count;
  for (size_t at = 0; at < now.phases.size(); ++at) now.phases[at].time -= before.phases[at].time;
  return now;
}

std::string kind_text(const auto& transaction) {
  return transaction.exclusive ? "exclusive" : transaction.large ? "large" : "-";
}

std::string key_text(const ConflictSite& site) {
  if (!site.table) return "(tables were created or dropped)";
  return fmt::format("{}{}{}", site.is_range ? "(a scan from) " : "", escaped(site.key),
                     site.key_is_cut ? "..." : "");
}

// Who waits, who conflicts, who is slow, and what has failed.
std::string evidence_text(const Diagnosis& diagnosis, size_t rows_max) {
  const auto ago = [&](WallTime time) { return time_text(diagnosis.time - time) + " ago"; };
  std::vector<OpenTransaction> old = diagnosis.transactions;
  std::erase_if(old, [](const OpenTransaction& one) { return one.age < notable_age; });
  return listing("Write transactions open for over 50 ms",
                 {">AGE", "<KIND", "<PHASE", ">FOR", ">CONFLICTS", "<HANDLE", "<WAITS FOR"}, old, rows_max,
                 [](const OpenTransaction& one) {
                   return Row{time_text(one.age),
                              kind_text(one),
                              one.phase,
                              time_text(one.time_in_phase),
                              std::to_string(one.conflicts),
                              handle_text(one.handle),
                              one.waits_for ? handle_text(*one.waits_for) : "-"};
                 }) +
         listing("Handles that others waited for",
                 {">RECENTLY", ">IN ALL", ">WAITS", "<PHASE", ">LAST", "<HANDLE"}, diagnosis.hold_ups,
                 rows_max,
                 [&](const HoldUp& one) {
                   return Row{time_text(one.recent_total), time_text(one.total),
                              std::to_string(one.waits),   one.phase,
                              ago(one.last_time),          handle_text(one.holder)};
                 }) +
         listing("Slow or large transactions",
                 {">TOOK", ">BODY", "<KIND", ">CONFLICTS", ">ROWS", ">SIZE", ">ENDED", ">SUCH", "<HANDLE"},
                 diagnosis.slow_transactions, rows_max,
                 [&](const SlowTransaction& one) {
                   return Row{time_text(one.duration),
                              time_text(one.longest_body),
                              kind_text(one),
                              std::to_string(one.conflicts),
                              std::to_string(one.rows),
                              size_of(one.bytes),
                              ago(one.time),
                              std::to_string(one.count),
                              handle_text(one.handle)};
                 }) +
         listing("Keys that conflict", {">RECENTLY", ">IN ALL", "<TABLE", "<KEY", "<A WRITER", "<A LOSER"},
                 diagnosis.conflicts, rows_max,
                 [](const ConflictSite& one) {
                   return Row{std::to_string(one.recent_conflicts),
                              std::to_string(one.conflicts),
                              escaped(one.table.value_or("-")),
                              key_text(one),
                              one.writer ? handle_text(*one.writer) : "-",
                              handle_text(one.loser)};
                 }) +
         listing("Errors", {"<NAME", ">COUNT", ">LAST", "<HANDLE", "<MESSAGE"}, diagnosis.errors,
                 2 * rows_max, [&](const RecordedError& one) {
                   return Row{escaped(one.name), std::to_string(one.count), ago(one.last_time),
                              handle_text(one.handle), escaped(one.message)};
                 });
}

std::string tables_text(std::vector<TableSize> tables, size_t rows_max) {
  std::ranges::stable_sort(tables, std::greater(), &TableSize::bytes);
  return listing("Tables", {">ROWS", ">SIZE", "<NAME"}, tables, rows_max, [](const TableSize& table) {
    const std::string about = table.exact ? "" : "about ";
    if (table.damaged) return Row{"damaged", "-", escaped(table.name)};
    return Row{about + std::to_string(table.rows), about + size_of(table.bytes), escaped(table.name)};
  });
}

// `unit` follows the titles of the two counts.
std::string handles_text(const std::vector<Attachment>& handles, const std::string& unit) {
  if (handles.empty()) return "\nOther handles: 0\n";
  const auto or_dash = [](const std::string& text) { return text.empty() ? "-" : escaped(text); };
  return listing(fmt::format("Other handles: {}", handles.size()),
                 {">PID HERE", ">OWN PID", "<PROGRAM", "<HOST", "<LABEL", "<ROLE", ">COMMITS" + unit,
                  ">CONFLICTS" + unit, ">SNAPSHOTS", ">OLDEST", ">RETAINED"},
                 handles, SIZE_MAX, [&](const Attachment& one) {
                   const bool reading = one.snapshots != 0;
                   return Row{one.local_process_id != 0 ? std::to_string(one.local_process_id) : "-",
                              std::to_string(one.process_id),
                              or_dash(one.program),
                              or_dash(one.host),
                              or_dash(one.label),
                              or_dash(fmt::format("{}", fmt::join(one.roles, ","))),
                              std::to_string(one.commits),
                              std::to_string(one.conflicts),
                              std::to_string(one.snapshots),
                              reading ? time_text(one.oldest_snapshot_age) : "-",
                              reading ? size_of(one.retained_bytes) : "-"};
                 });
}

// Those with old snapshots come first, and then the busiest.
std::vector<Attachment> with_rates(const std::vector<Attachment>& before, std::vector<Attachment> now,
                                   double seconds) {
  for (Attachment& one : now) {
    const auto earlier = std::ranges::find(before, one.number, &Attachment::number);
    for (const auto count : {&Attachment::commits, &Attachment::conflicts}) {
      if (earlier != before.end()) one.*count -= std::min(one.*count, (*earlier).*count);
      one.*count = std::llround(static_cast<double>(one.*count) / seconds);
    }
  }
  std::ranges::sort(now, std::greater(), [](const Attachment& one) {
    return std::tuple(one.oldest_snapshot_age / 1s, one.commits, one.number);
  });
  return now;
}

std::string rates_text(const Stats& before, const Stats& now, double seconds) {
  const auto more = [&](uint64_t Stats::*field) { return static_cast<double>(now.*field - before.*field); };
  return fmt::format("commits    {:8.0f}/s   conflicts {:.0f}/s   busy {}   unknown outcomes {}\n",
                     more(&Stats::commits) / seconds, more(&Stats::conflicts) / seconds, now.busy_errors,
                     now.unknown_outcomes) +
         fmt::format(
             "flushes    {:8.0f}/s   mean time {:.2f} ms   longest sync ever {:.1f} ms   failed syncs {}\n",
             more(&Stats::flushes) / seconds,
             more(&Stats::flush_ns) / 1e6 / std::max(more(&Stats::flushes), 1.0),
             static_cast<double>(now.longest_sync_ns) / 1e6, now.failed_syncs) +
         fmt::format("log        {:>10}   generation {}   resets {}   repairs {}\n",
                     size_of(now.log_file_bytes), now.generation, now.log_resets, now.log_repairs) +
         fmt::format("checkpoint {:>10} behind   {:.0f} pages/s\n", size_of(now.backlog_bytes),
                     more(&Stats::checkpointed_pages) / seconds) +
         fmt::format("main file  {:>10}   old versions {}   damaged reads {}\n", size_of(now.main_file_bytes),
                     size_of(now.retained_bytes), now.damaged_reads) +
         fmt::format("takeovers  {} commit, {} flush, {} checkpoint\n", now.commit_takeovers,
                     now.flush_takeovers, now.checkpoint_takeovers);
}

}  // namespace

std::string handle_text(const HandleInfo& handle) {
  if (handle.number == 0) return handle.open ? "a reader with no write access" : "unknown";
  const std::string text = escaped(describe(handle));
  if (!handle.open) return text + " (closed)";
  if (handle.local_process_id == 0) return text + " (not visible here)";
  return handle.local_process_id == handle.process_id
             ? text
             : fmt::format("{} (pid {} here)", text, handle.local_process_id);
}

std::string troubles_as_text(const Diagnosis& diagnosis) {
  if (diagnosis.troubles.empty()) return "Trouble: none found\n";
  std::string text;
  for (const Trouble& trouble : diagnosis.troubles) {
    text += fmt::format("Trouble: {}\n  what: {}\n", trouble.cause, escaped(trouble.summary));
    if (trouble.table)
      text +=
          fmt::format("  key:  {} in table {}\n", escaped(trouble.key.value_or("")), escaped(*trouble.table));
    if (trouble.handle) text += fmt::format("  who:  {}\n", handle_text(*trouble.handle));
    text += fmt::format("  do:   {}\n", trouble.advice);
  }
  return text;
}

// The troubles come last, where a terminal still shows them.
std::string as_text(const Status& status) {
  std::string text;
  for (const Figure& figure : figures(status)) {
    const uint64_t value = status.stats.*figure.field;
    const std::array texts = {std::to_string(value), size_of(value),
                              fmt::format("{:.3f} s", static_cast<double>(value) / 1e9)};
    text += fmt::format("{:<52} {:>14}\n", figure.meaning, texts[figure.unit]);
  }
  if (status.tables) text += tables_text(*status.tables, SIZE_MAX);
  if (!status.sees_writers) return text + "\n" + troubles_as_text(status.diagnosis);
  return text + handles_text(status.diagnosis.handles, "") + evidence_text(status.diagnosis, rows_in_stat) +
         "\n" + waits_text("Write transactions", status.diagnosis.waits) +
         waits_text("Write transactions in the last 10 to 20 s", status.diagnosis.recent_waits) + "\n" +
         troubles_as_text(status.diagnosis);
}

std::string as_screen(const Status& before, const Status& now, double seconds) {
  if (!now.sees_writers) return as_text(now);
  return rates_text(before.stats, now.stats, seconds) + "\n" +
         waits_text("Write transactions since the last screen",
                    waits_between(before.diagnosis.waits, now.diagnosis.waits)) +
         "\n" + troubles_as_text(now.diagnosis) + (now.tables ? tables_text(*now.tables, rows_in_stat) : "") +
         evidence_text(now.diagnosis, rows_in_top) +
         handles_text(with_rates(before.diagnosis.handles, now.diagnosis.handles, seconds), "/S");
}

}  // namespace wharf::cli
