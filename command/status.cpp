// stat and top.
#include "status/status.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <thread>

#include "commands.h"
#include "formats/bytes.h"

namespace wharf::cli {
namespace {

using Clock = std::chrono::steady_clock;

struct Arguments {
  std::optional<Counting> counting() const {
    return tables ? std::optional(exact ? Counting::exact : Counting::sampled) : std::nullopt;
  }

  bool json = false;
  bool prometheus = false;
  bool tables = false;
  bool exact = false;
  double interval_seconds = 1;
  uint64_t screens = UINT64_MAX;
};

// As much as fits, in place of the last screen. Lines do not wrap meanwhile, or the top would scroll away.
void draw(std::string_view screen) {
  if (winsize size{}; ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 1) {
    size_t end = 0;
    for (int row = 1; row < size.ws_row && end < screen.size(); ++row) end = screen.find('\n', end) + 1;
    screen = screen.substr(0, end);
  }
  print("\x1b[H\x1b[2J\x1b[?7l{}\x1b[?7h", screen);
}

// For whoever sends the output to a file, and would not notice what it lacks.
void warn_if_onlooker(const Status& status) {
  if (status.sees_writers) return;
  std::fputs(
      "wharf: with no write access this is an onlooker, which cannot see the writers; "
      "it gives only the positions and sizes\n",
      stderr);
}

Exit top(const Program& program, const Arguments& given) {
  constexpr std::chrono::milliseconds nap(50);
  Database database = program.open(Program::Use::follow);
  Status before = look_at(database);
  warn_if_onlooker(before);
  Clock::time_point then = Clock::now();
  for (uint64_t screen = 0; screen < given.screens; ++screen) {
    const Clock::time_point due = then + duration_of(given.interval_seconds);
    while (Clock::now() < due && !stop_requested())
      std::this_thread::sleep_until(std::min(due, Clock::now() + nap));
    if (stop_requested()) break;
    const Clock::time_point began = std::exchange(then, Clock::now());
    Status now = look_at(database, given.counting());
    const std::string text =
        without_controls(program.path()) + "\n" + as_screen(before, now, seconds_in(then - began));
    isatty(STDOUT_FILENO) != 0 ? draw(text) : print("{}{}", screen == 0 ? "" : "\n", text);
    flush_out();
    before = std::move(now);
  }
  return success;
}

}  // namespace

void add_status_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();
  const char* const about_tables = "Also each table's rows and bytes, from a sample of its pages";

  CLI::App& stat = program.add(
      "stat", "Print the database's figures, who is attached, and what is wrong",
      "  wharf stat port.db\n  wharf stat port.db --tables --prometheus > wharf.prom", [&program, given] {
        Database database = program.open(Program::Use::read);
        const Status status = look_at(database, given->counting());
        warn_if_onlooker(status);
        const auto format = given->json ? as_json : given->prometheus ? as_prometheus : as_text;
        write_out(format(status));
        flush_out();  // before the close, which may have to wait for the disk
        return success;
      });
  CLI::Option* json = stat.add_flag("--json", given->json, "As one JSON object");
  stat.add_flag("--prometheus", given->prometheus, "In Prometheus's text format, with no keys")
      ->excludes(json);
  CLI::Option* tables = stat.add_flag("--tables", given->tables, about_tables);
  stat.add_flag("--exact", given->exact, "Read all of each table, not a sample")->needs(tables);

  CLI::App& live = program.add("top", "Show rates, processes and what is wrong, live",
                               "  wharf top port.db\n  wharf top port.db --interval 5 --limit 1",
                               [&program, given] { return top(program, *given); });
  live.add_option("-i,--interval", given->interval_seconds, "Time between screens")
      ->check(seconds_check())
      ->capture_default_str();
  live.add_option("-n,--limit", given->screens, "Stop after this many screens")
      ->transform(whole_number_check());
  live.add_flag("--tables", given->tables, about_tables);
}

}  // namespace wharf::cli
