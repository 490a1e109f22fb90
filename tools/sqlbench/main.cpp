// Times one SQLite program on Wharf and on SQLite's own files in WAL mode, in turn.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "crowd.h"
#include "harness/clock.h"
#include "support/temp_dir.h"

namespace bench {
namespace {

using wharf::test::SqlConnection;

struct Settings {
  std::vector<std::string> stores{"full", "normal", "wharf"};
  std::vector<std::string> cases;
  std::string extension = WHARF_EXTENSION;
  int64_t rows = 200'000;
  int processes = 48;
  int rounds = 3;
  double seconds = 4;
};

using Cases = std::vector<std::pair<std::string, std::vector<Group>>>;

Cases cases_for(int processes) {
  const auto writers = [](int count, const char* begin, uint64_t think_ns = 0) {
    return Group{count, true, [=](auto&, auto&, Port& port) { port.write(begin, think_ns); }};
  };
  const auto read = [](auto&, auto&, Port& port) { port.read(); };
  const auto read_in_transaction = [](auto&, SqlConnection& sql, Port& port) {
    sql.number("begin");
    for (int count = 0; count < 4; ++count) port.read();
    sql.number("commit");
  };
  const auto reconnect_and_write = [](const Store& store, SqlConnection& sql, Port& port) {
    std::ignore = SqlConnection(std::move(sql));
    sql = store.connect();
    port.write("begin immediate");
  };
  const int few = std::max(processes / 6, 1);
  return {{"read", {{1, false, read}}},
          {"scan", {{1, false, [](auto&, auto&, Port& port) { port.scan(); }}}},
          {"begin-read", {{few, false, read_in_transaction}}},
          {"lone-writer", {writers(1, "begin immediate")}},
          {"writers", {writers(processes, "begin immediate")}},
          {"plain-begin", {writers(processes, "begin")}},
          {"slow-writers", {writers(processes, "begin immediate", millisecond_ns)}},
          {"read-by-writers", {{1, false, read}, writers(few, "begin immediate", millisecond_ns)}},
          {"reconnect", {{few, true, reconnect_and_write}}}};
}

void load(const Store& store) {
  const uint64_t began = now_ns();
  {
    SqlConnection sql = store.connect();
    Port(sql, store.rows, 0).load();
  }
  fmt::print("{:16} {:7} {:.3f} s, {:.1f} MB\n", "load", store.name,
             static_cast<double>(now_ns() - began) / 1e9,
             static_cast<double>(std::filesystem::file_size(store.path)) / 1e6);
}

void run_round(const Settings& settings) {
  const wharf::test::TempDir folder;
  std::vector<Store> stores;
  for (const std::string& name : settings.stores)
    load(stores.emplace_back(Store{name, folder.file(name), settings.rows}));
  for (const auto& [name, groups] : cases_for(settings.processes)) {
    if (!settings.cases.empty() && std::ranges::count(settings.cases, name) == 0) continue;
    for (Store& store : stores) {
      const Figures figures = run_crowd(store, groups, settings.seconds);
      fmt::print("{:16} {:7} {:9.1f}/s  p99 {:8.3f} ms  longest {:7.1f} ms  CPU {:7.1f} us  refused {}\n",
                 name, store.name, figures.per_second, figures.p99_ms, figures.longest_ms, figures.cpu_us,
                 figures.refused);
    }
  }
}

}  // namespace
}  // namespace bench

int main(int argument_count, char** arguments) try {
  bench::Settings settings;
  CLI::App app("Times a SQLite program on Wharf and on SQLite's own files, in a new folder under $TMPDIR.");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--stores", settings.stores, "Wharf, or SQLite with that `synchronous`")
      ->check(CLI::IsMember(std::vector(settings.stores)));
  app.add_option("--cases", settings.cases, "All, if left out")->check(CLI::IsMember(bench::cases_for(1)));
  app.add_option("--rows", settings.rows, "Containers, of about 320 bytes each")
      ->check(CLI::Range(4, INT32_MAX));
  app.add_option("--processes", settings.processes, "In a crowd of writers")->check(CLI::PositiveNumber);
  app.add_option("--rounds", settings.rounds, "Each has new databases")->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds, "For each case on each store")->check(CLI::PositiveNumber);
  app.add_option("--extension", settings.extension, "The wharf.so to time");
  CLI11_PARSE(app, argument_count, arguments);
  wharf::test::SqlConnection::load_extension(settings.extension);
  for (int round = 0; round < settings.rounds; ++round) bench::run_round(settings);
} catch (const std::exception& error) {
  std::fprintf(stderr, "wharf-sqlbench: %s\n", error.what());
  return 1;
}
