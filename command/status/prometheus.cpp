// Many more people can read a monitoring system than may read the database. So this has no keys and no messages.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "formats/bytes.h"
#include "status/status.h"

namespace wharf::cli {
namespace {

// The text has no control characters then, so JSON's escapes are the ones that Prometheus knows.
std::string label(std::string_view name, std::string_view text) {
  return fmt::format("{}={}", name, json_string(escaped(text)));
}

std::string labels_of(const HandleInfo& handle) {
  return fmt::format(R"(pid="{}",{},{},{},local_pid="{}")", handle.process_id,
                     label("program", handle.program), label("host", handle.host),
                     label("label", handle.label), handle.local_process_id);
}

// By their labels, since no series may come twice. A process may have several handles, and each many transactions.
struct Series : std::map<std::string, double> {
  void add(const std::string& labels, auto value) { (*this)[labels] += static_cast<double>(value); }
  void raise(const std::string& labels, auto value) {
    double& highest = (*this)[labels];
    highest = std::max(highest, static_cast<double>(value));
  }
};

class Exposition {
 public:
  explicit Exposition(const Status& status) {
    add_figures(status);
    if (status.sees_writers) {
      add_waits(status.diagnosis);
      add_handles(status.diagnosis);
      add_causes(status.diagnosis);
    }
    add_troubles(status.diagnosis);
    if (status.tables) add_tables(*status.tables);
  }

  std::string text;

 private:
  void introduce(std::string_view name, const char* type, const char* meaning) {
    text += fmt::format("# HELP wharf_{0} {1}\n# TYPE wharf_{0} {2}\n", name, meaning, type);
  }

  void add(std::string_view name, const char* meaning, const Series& series) {
    introduce(name, name.ends_with("_total") ? "counter" : "gauge", meaning);
    for (const auto& [labels, value] : series)
      text += fmt::format("wharf_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", value);
  }

  void add_figures(const Status& status) {
    for (const Figure& figure : figures(status)) {
      const std::string name = figure.full_name() + (figure.only_grows ? "_total" : "");
      introduce(name, figure.only_grows ? "counter" : "gauge", figure.meaning);
      const uint64_t value = status.stats.*figure.field;
      text += figure.unit == Figure::nanoseconds
                  ? fmt::format("wharf_{} {}\n", name, static_cast<double>(value) / 1e9)
                  : fmt::format("wharf_{} {}\n", name, value);
    }
  }

  void add_waits(const Diagnosis& diagnosis) {
    const CommitWaits& waits = diagnosis.waits;
    const char* const name = "commit_duration_seconds";
    introduce(name, "histogram", "Whole time of write transactions, with their retries");
    for (const CommitWaits::Bucket& bucket : waits.buckets)
      text += fmt::format("wharf_{}_bucket{{le=\"{}\"}} {}\n", name, seconds_in(bucket.up_to), bucket.count);
    text += fmt::format("wharf_{0}_bucket{{le=\"+Inf\"}} {1}\nwharf_{0}_sum {2}\nwharf_{0}_count {1}\n", name,
                        waits.count, seconds_in(waits.total));
    Series times, open;
    for (const CommitWaits::Share& share : waits.phases) {
      times.add(label("phase", share.phase), seconds_in(share.time));
      open.add(label("phase", share.phase),
               std::ranges::count(diagnosis.transactions, share.phase, &OpenTransaction::phase));
    }
    add("commit_phase_seconds_total", "Time that finished write transactions spent in each phase", times);
    add("open_transactions", "Write transactions that are in each phase now", open);
  }

  void add_handles(const Diagnosis& diagnosis) {
    Series handles, snapshot_ages, retained, transaction_ages, hold_ups;
    handles.add("", diagnosis.handles.size());
    for (const Attachment& one : diagnosis.handles) {
      snapshot_ages.raise(labels_of(one), seconds_in(one.oldest_snapshot_age));
      retained.raise(labels_of(one), one.retained_bytes);
      transaction_ages.raise(labels_of(one), 0);
    }
    for (const OpenTransaction& one : diagnosis.transactions)
      transaction_ages.raise(labels_of(one.handle), seconds_in(one.age));
    for (const HoldUp& one : diagnosis.hold_ups) {
      if (one.recent_total.count() != 0)
        hold_ups.add(label("phase", one.phase) + "," + labels_of(one.holder), seconds_in(one.recent_total));
    }
    add("handles", "Open handles", handles);
    add("snapshot_age_seconds", "Age of a process's oldest snapshot", snapshot_ages);
    add("snapshot_retained_bytes", "Space that a process's oldest snapshot keeps", retained);
    add("transaction_age_seconds", "Age of a process's oldest write transaction", transaction_ages);
    add("recent_hold_up_seconds", "Time that others waited for a process in the last 10 to 20 seconds",
        hold_ups);
  }

  void add_causes(const Diagnosis& diagnosis) {
    Series conflicts, errors, error_times;
    for (const ConflictSite& site : diagnosis.conflicts)
      conflicts.add(label("table", site.table.value_or("")), site.recent_conflicts);
    for (const RecordedError& error : diagnosis.errors) {
      errors.add(label("name", error.name), error.count);
      error_times.raise(label("name", error.name), seconds_in(error.last_time.time_since_epoch()));
    }
    add("recent_conflicts", "Conflicts over a table's busiest keys in the last 10 to 20 seconds", conflicts);
    add("errors_total", "Errors of each name", errors);
    add("last_error_timestamp_seconds", "When the last error of each name came", error_times);
  }

  void add_troubles(const Diagnosis& diagnosis) {
    Series troubles;
    for (const Trouble& trouble : diagnosis.troubles) {
      troubles.raise(label("cause", trouble.cause) +
                         (trouble.table ? "," + label("table", *trouble.table) : "") +
                         (trouble.handle ? "," + labels_of(*trouble.handle) : ""),
                     1);
    }
    add("trouble", "Present for each thing that is wrong now, or was in the last minute", troubles);
  }

  void add_tables(const std::vector<TableSize>& tables) {
    Series rows, bytes;
    for (const TableSize& table : tables) {
      if (table.damaged) continue;
      rows.add(label("table", table.name), table.rows);
      bytes.add(label("table", table.name), table.bytes);
    }
    add("table_rows", "Rows in a table", rows);
    add("table_bytes", "Size of a table's pages", bytes);
  }
};

}  // namespace

std::string as_prometheus(const Status& status) {
  return Exposition(status).text;
}

}  // namespace wharf::cli
