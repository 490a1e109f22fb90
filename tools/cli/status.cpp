// stat and top.
#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "commands.h"
#include "formats/bytes.h"

namespace wharf::cli {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

struct Figure {
  enum Unit { count, bytes, nanoseconds };

  const char* name;
  const char* meaning;
  uint64_t Stats::*field;
  bool only_grows;
  Unit unit = count;
};

constexpr auto figures = std::to_array<Figure>({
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
});

double seconds_in(std::chrono::nanoseconds time) {
  return std::chrono::duration<double>(time).count();
}

std::string full_name(const Figure& figure) {
  return fmt::format("{}{}", figure.name, std::array{"", "_bytes", "_seconds"}[figure.unit]);
}

Json value_of(const Figure& figure, const Stats& stats) {
  const uint64_t value = stats.*figure.field;
  return figure.unit == Figure::nanoseconds ? Json(static_cast<double>(value) / 1e9) : Json(value);
}

std::string size_of(uint64_t bytes) {
  return size_text(static_cast<double>(bytes));
}

// Those with the oldest snapshots come first.
std::vector<Attachment> others_attached(Database& database) {
  std::vector<Attachment> attached = database.attachments();
  std::erase_if(attached,
                [](const Attachment& one) { return one.process_id == getpid() && one.program == "wharf"; });
  std::ranges::stable_sort(attached, std::greater(), &Attachment::oldest_snapshot_age);
  return attached;
}

void print_processes(const std::vector<Attachment>& attached, size_t rows_max = SIZE_MAX) {
  constexpr const char* layout = "{:>8}  {:<16}  {:<22}  {:>9}  {:>10}  {:>10}\n";
  print("\nother handles: {}\n", attached.size());
  if (!attached.empty()) print(layout, "PID", "PROGRAM", "ROLE", "SNAPSHOTS", "OLDEST", "RETAINED");
  for (const Attachment& one : std::span(attached).first(std::min(rows_max, attached.size()))) {
    const bool reading = one.snapshots != 0;
    print(layout, one.process_id, escaped(one.program),
          one.roles.empty() ? (reading ? "reader" : "-") : fmt::format("{}", fmt::join(one.roles, ",")),
          one.snapshots, reading ? fmt::format("{:.3f} s", seconds_in(one.oldest_snapshot_age)) : "-",
          reading ? size_of(one.retained_bytes) : "-");
  }
}

void print_text(const Stats& stats, const std::vector<Attachment>& attached) {
  for (const Figure& figure : figures) {
    const uint64_t value = stats.*figure.field;
    const std::array texts = {std::to_string(value), size_of(value),
                              fmt::format("{:.3f} s", static_cast<double>(value) / 1e9)};
    print("{:<50} {:>14}\n", figure.meaning, texts[figure.unit]);
  }
  print_processes(attached);
}

void print_json(const Stats& stats, const std::vector<Attachment>& attached) {
  Json all;
  for (const Figure& figure : figures) all[full_name(figure)] = value_of(figure, stats);
  all["processes"] = Json::array();
  for (const Attachment& one : attached) {
    all["processes"].push_back({{"pid", one.process_id},
                                {"program", escaped(one.program)},
                                {"roles", one.roles},
                                {"snapshots", one.snapshots},
                                {"oldest_snapshot", one.oldest_snapshot},
                                {"oldest_snapshot_age_seconds", seconds_in(one.oldest_snapshot_age)},
                                {"retained_bytes", one.retained_bytes}});
  }
  print("{}\n", all.dump(2));
}

void print_prometheus(const Stats& stats, const std::vector<Attachment>& attached) {
  const auto introduce = [](const std::string& name, const char* meaning, bool only_grows) {
    print("# HELP wharf_{0} {1}\n# TYPE wharf_{0} {2}\n", name, meaning, only_grows ? "counter" : "gauge");
  };
  for (const Figure& figure : figures) {
    const std::string name = full_name(figure) + (figure.only_grows ? "_total" : "");
    introduce(name, figure.meaning, figure.only_grows);
    print("wharf_{} {}\n", name, value_of(figure, stats).dump());
  }
  introduce("handles", "Open handles", false);
  print("wharf_handles {}\n", attached.size());

  // Process ids repeat across namespaces and handles, and a series must not. The first is the oldest.
  std::map<std::string, const Attachment*> by_labels;
  for (const Attachment& one : attached) {
    by_labels.emplace(
        fmt::format(R"({{pid="{}",program={}}})", one.process_id, Json(escaped(one.program)).dump()), &one);
  }
  introduce("snapshot_age_seconds", "Age of a process's oldest snapshot", false);
  for (const auto& [labels, one] : by_labels) {
    print("wharf_snapshot_age_seconds{} {}\n", labels, seconds_in(one->oldest_snapshot_age));
  }
  introduce("snapshot_retained_bytes", "Space that a process's oldest snapshot keeps", false);
  for (const auto& [labels, one] : by_labels)
    print("wharf_snapshot_retained_bytes{} {}\n", labels, one->retained_bytes);
}

void print_rates(const Stats& before, const Stats& now, double seconds) {
  const auto more = [&](uint64_t Stats::*field) { return static_cast<double>(now.*field - before.*field); };
  const auto mean_ms = [&](uint64_t Stats::*time, uint64_t Stats::*count) {
    return more(time) / 1e6 / std::max(more(count), 1.0);
  };
  print("commits    {:8.0f}/s   mean wait {:.2f} ms   conflicts {:.0f}/s\n", more(&Stats::commits) / seconds,
        mean_ms(&Stats::commit_wait_ns, &Stats::commits), more(&Stats::conflicts) / seconds);
  print("flushes    {:8.0f}/s   mean time {:.2f} ms   longest sync ever {:.1f} ms\n",
        more(&Stats::flushes) / seconds, mean_ms(&Stats::flush_ns, &Stats::flushes),
        static_cast<double>(now.longest_sync_ns) / 1e6);
  print("log        {:>10}   generation {}   resets {}   repairs {}\n", size_of(now.log_file_bytes),
        now.generation, now.log_resets, now.log_repairs);
  print("checkpoint {:>10} behind   {:.0f} pages/s\n", size_of(now.backlog_bytes),
        more(&Stats::checkpointed_pages) / seconds);
  print("main file  {:>10}   old versions {}   damaged reads {}\n", size_of(now.main_file_bytes),
        size_of(now.retained_bytes), now.damaged_reads);
  print("takeovers  {} commit, {} flush, {} checkpoint\n", now.commit_takeovers, now.flush_takeovers,
        now.checkpoint_takeovers);
}

struct Arguments {
  bool json = false;
  bool prometheus = false;
  double interval_seconds = 1;
  uint64_t screens = UINT64_MAX;
};

// As many as fit on the terminal under the rates.
size_t process_rows() {
  constexpr unsigned short other_rows = 11;
  winsize size{};
  const bool known = ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > other_rows;
  return known ? size.ws_row - other_rows : SIZE_MAX;
}

Exit top(const Program& program, const Arguments& given) {
  constexpr std::chrono::milliseconds nap(50);
  Database database = program.open(Program::Use::follow);
  Stats before = database.stats();
  Clock::time_point then = Clock::now();
  for (uint64_t screen = 0; screen < given.screens; ++screen) {
    const Clock::time_point due = then + duration_of(given.interval_seconds);
    while (Clock::now() < due && !stop_requested())
      std::this_thread::sleep_until(std::min(due, Clock::now() + nap));
    if (stop_requested()) break;
    const Stats now = database.stats();
    const Clock::time_point began = std::exchange(then, Clock::now());
    print("{}{}\n", isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : screen == 0 ? "" : "\n", program.path());
    print_rates(std::exchange(before, now), now, seconds_in(then - began));
    print_processes(others_attached(database), process_rows());
    flush_out();
  }
  return success;
}

}  // namespace

void add_status_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();

  CLI::App& stat = program.add(
      "stat", "Print the database's figures and who is attached",
      "  wharf stat port.db\n  wharf stat port.db --prometheus > wharf.prom", [&program, given] {
        Database database = program.open(Program::Use::read);
        const auto show = given->json ? print_json : given->prometheus ? print_prometheus : print_text;
        show(database.stats(), others_attached(database));
        return success;
      });
  CLI::Option* json = stat.add_flag("--json", given->json, "As one JSON object");
  stat.add_flag("--prometheus", given->prometheus, "In Prometheus's text format")->excludes(json);

  CLI::App& live = program.add("top", "Show rates and processes, live",
                               "  wharf top port.db\n  wharf top port.db --interval 5 --limit 1",
                               [&program, given] { return top(program, *given); });
  live.add_option("-i,--interval", given->interval_seconds, "Time between screens")
      ->check(seconds_check())
      ->capture_default_str();
  live.add_option("-n,--limit", given->screens, "Stop after this many screens")->check(whole_number_check());
}

}  // namespace wharf::cli
