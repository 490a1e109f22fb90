// Measures what many processes, short-lived programs and many databases cost. See docs/reference/benchmarks.md.
#include <sqlite3.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <list>

#include "cpu_time.h"
#include "harness/clock.h"
#include "harness/failure.h"
#include "harness/shared_memory.h"
#include "herd.h"
#include "overload.h"
#include "room.h"
#include "support/process.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace bench {
namespace {

namespace fs = std::filesystem;
using wharf::Database;
using wharf::test::Process;

struct Settings {
  double seconds = 3;
  int idle = 1000;
  int newcomers = 200;
  std::string path;     // of the database that the idle processes open
  std::string command;  // to run beside them
  int visitors = 1;
  int herd = 200, rounds = 5;
  int databases = 1000;
  Overload overload;
};

double ms_since(uint64_t start_ns) {
  return static_cast<double>(now_ns() - start_ns) / millisecond_ns;
}

void put(Database& database, const std::string& key) {
  database.update([&](wharf::Transaction& txn) { txn.put(txn.create_table("crowd"), key, "berth " + key); });
}

void get(Database& database, const std::string& key) {
  const wharf::Table table = database.table("crowd");
  expect(database.snapshot().get(table, key) == "berth " + key, "row {} is not as it was put", key);
}

class IdleCrowd {
 public:
  explicit IdleCrowd(std::string path) : path_(std::move(path)) {}
  IdleCrowd(const IdleCrowd&) = delete;
  IdleCrowd& operator=(const IdleCrowd&) = delete;
  ~IdleCrowd() {
    for (const Process& member : members_) member.signal(SIGKILL);  // so that they die side by side
  }

  // It opens the database at `start_ns`, reads a row, and stays.
  void add(uint64_t start_ns) {
    members_.emplace_back([&] {
      sleep_until(start_ns);
      Database database = Database::open(path_);
      get(database, "first");
      ++*ready_;
      for (;;) pause();
    });
  }

  void await_all_but(size_t late) {
    while (*ready_ + late < members_.size()) {
      const auto ended = Process::join_any(
          members_, [](Process& member) { return &member; }, false);
      expect(ended == members_.end(), "a process failed");
      sleep_for(millisecond_ns / 10);
    }
  }

  uint64_t cpu_ns() const { return bench::cpu_ns(members_); }

 private:
  std::string path_;
  Shared<std::atomic<size_t>> ready_;
  std::list<Process> members_;
};

void run_idle(const Settings& settings, const std::string& path) {
  check_room_for(settings.idle + settings.newcomers);
  {
    Database database = Database::open(path);
    put(database, "first");
  }
  IdleCrowd crowd(path);
  uint64_t start = now_ns();
  for (int count = 0; count < settings.idle; ++count) {
    crowd.add(0);
    crowd.await_all_but(3);
  }
  crowd.await_all_but(0);
  fmt::print("{} idle processes started in {:.0f} ms\n", settings.idle, ms_since(start));

  sleep_for(from_seconds(settings.seconds));
  const uint64_t cpu = crowd.cpu_ns();
  sleep_for(from_seconds(settings.seconds));
  fmt::print("they use {:.4f} cores\n", static_cast<double>(crowd.cpu_ns() - cpu) / 1e9 / settings.seconds);

  constexpr int visits = 20;
  start = now_ns();
  for (int count = 0; count < visits; ++count) {
    Database database = Database::open(path);
    get(database, "first");
  }
  fmt::print("an open, a get and a close take {:.2f} ms\n", ms_since(start) / visits);

  start = now_ns() + settings.newcomers * (5 * millisecond_ns);
  for (int count = 0; count < settings.newcomers; ++count) crowd.add(start);
  crowd.await_all_but(0);
  fmt::print("{} more open at once in {:.0f} ms\n", settings.newcomers, ms_since(start));
  std::fflush(stdout);
  // NOLINTNEXTLINE(cert-env33-c): running the user's command is the purpose
  if (!settings.command.empty()) expect(std::system(settings.command.c_str()) == 0, "the command failed");
}

// Returns the number in the last row.
int64_t run_sql(const std::string& path, const std::string& statements) {
  sqlite3* opened = nullptr;
  sqlite3_open(path.c_str(), &opened);
  const std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection(opened, sqlite3_close);
  sqlite3_busy_timeout(opened, 60'000);
  int64_t number = 0;
  const auto keep = [](void* into, int /*columns*/, char** texts, char** /*names*/) {
    *static_cast<int64_t*>(into) = std::strtoll(texts[0], nullptr, 10);
    return 0;
  };
  const int result = sqlite3_exec(opened, statements.c_str(), keep, &number, nullptr);
  expect(result == SQLITE_OK, "SQLite: {}", sqlite3_errmsg(opened));
  return number;
}

// Returns how many visits they made.
int64_t time_visits(const Settings& settings, const std::string& name,
                    const std::function<void(int64_t)>& visit) {
  const Shared<std::atomic<int64_t>> count;
  const uint64_t start = now_ns();
  std::list<Process> visitors;
  for (int index = 0; index < settings.visitors; ++index) {
    visitors.emplace_back([&] {
      while (now_ns() < start + from_seconds(settings.seconds)) visit(++*count);
    });
  }
  for (Process& visitor : visitors) expect((visitor.join(), visitor.has_succeeded()), "a visitor failed");
  fmt::print("{:14} {} at once: {:.0f} visits/s\n", name, settings.visitors,
             static_cast<double>(*count) * 1e3 / ms_since(start));
  return *count;
}

void run_visits(const Settings& settings, const std::string& path) {
  check_room_for(settings.visitors);
  const int64_t visits = time_visits(settings, "wharf", [&](int64_t number) {
    Database database = Database::open(path);
    put(database, std::to_string(number));
    database.close();
  });
  {
    Database database = Database::open(path);
    for (int64_t number = 1; number <= visits; ++number) get(database, std::to_string(number));
  }
  for (const std::string mode : {"wal", "delete"}) {
    const std::string file = fmt::format("{}.{}", path, mode);
    run_sql(file, "pragma journal_mode = " + mode + "; create table crowd (key primary key, value)");
    const int64_t made = time_visits(settings, "sqlite " + mode, [&](int64_t number) {
      run_sql(file,
              fmt::format("pragma synchronous = full; insert into crowd values ({0}, 'berth {0}')", number));
    });
    expect(run_sql(file, "select count(*) from crowd") == made, "SQLite lacks rows");
  }
}

void run_tenants(const Settings& settings, const fs::path& directory) {
  const auto memory_kb = [] {
    return number_after("/proc/self/status", "RssAnon:") + number_after("/proc/self/status", "RssShmem:");
  };
  const auto descriptors = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
  const auto each = [&](int64_t all) { return static_cast<double>(all) / settings.databases; };
  fs::create_directory(directory);
  const int64_t kb_before = memory_kb(), descriptors_before = descriptors();
  uint64_t start = now_ns();
  std::vector<Database> databases;
  for (int index = 0; index < settings.databases; ++index) {
    put(databases.emplace_back(Database::open(directory / std::to_string(index))), "first");
    get(databases.back(), "first");
  }
  fmt::print("{} databases made in {:.0f} ms\n", settings.databases, ms_since(start));

  sleep_for(from_seconds(settings.seconds));
  const uint64_t cpu = now_ns(CLOCK_PROCESS_CPUTIME_ID);
  sleep_for(from_seconds(settings.seconds));
  fmt::print("they use {:.4f} cores and {} threads\n",
             static_cast<double>(now_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu) / 1e9 / settings.seconds,
             number_after("/proc/self/status", "Threads:") - 1);
  int64_t disk_bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (struct stat status{}; checked(stat(entry.path().c_str(), &status), "inspect a file") == 0)
      disk_bytes += status.st_blocks * 512;
  }
  fmt::print("each has {:.2f} MB of disk, {:.2f} MB of memory and {:.1f} descriptors\n",
             each(disk_bytes) / 1e6, each(memory_kb() - kb_before) * 1024 / 1e6,
             each(descriptors() - descriptors_before));
  start = now_ns();
  for (Database& database : databases) database.close();
  fmt::print("closed in {:.0f} ms\n", ms_since(start));
}

int run(int count, char** words) {
  Settings settings;
  CLI::App app("Measures many processes, short-lived programs and many databases, in a folder under TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1, 5);
  app.add_option("--seconds", settings.seconds, "Of each timed part")->check(CLI::PositiveNumber);
  CLI::App* const idle =
      app.add_subcommand("idle", "Opens beside processes that only keep the database open");
  idle->add_option("--processes", settings.idle)->check(CLI::NonNegativeNumber);
  idle->add_option("--newcomers", settings.newcomers, "Who then open at once")->check(CLI::NonNegativeNumber);
  idle->add_option("--database", settings.path, "In place of a new one. It gets a table called crowd");
  idle->add_option("--then", settings.command, "A shell command to run beside them all");
  CLI::App* const visits =
      app.add_subcommand("visits", "Opens, commits once and closes, as SQLite does next");
  visits->add_option("--processes", settings.visitors)->check(CLI::PositiveNumber);
  CLI::App* const herd = app.add_subcommand(
      "herd", "Starts many such programs at once, with kills and pauses, as with LMDB next");
  herd->add_option("--processes", settings.herd)->check(CLI::PositiveNumber);
  herd->add_option("--rounds", settings.rounds)->check(CLI::PositiveNumber);
  CLI::App* const tenants = app.add_subcommand("tenants", "Keeps many databases of one row open");
  tenants->add_option("--databases", settings.databases)->check(CLI::PositiveNumber);
  CLI::App* const overload =
      app.add_subcommand("overload", "Offers twice the saturated rate for a while, and then a quarter of it");
  overload->add_option("--processes", settings.overload.processes)->check(CLI::PositiveNumber);
  overload->add_option("--rows", settings.overload.rows)->check(CLI::PositiveNumber);
  overload->add_option("--bytes", settings.overload.row_bytes, "Of each row")->check(CLI::PositiveNumber);
  overload->add_option("--puts", settings.overload.puts, "In each commit")->check(CLI::PositiveNumber);
  overload->add_flag("--exclusive", settings.overload.exclusive, "Use exclusive transactions");
  overload->add_flag("--only-saturate", settings.overload.only_saturates, "Stop after the saturated part");
  CLI11_PARSE(app, count, words);

  const wharf::test::TempDir directory;
  if (*idle) run_idle(settings, settings.path.empty() ? directory.file("idle") : settings.path);
  if (*visits) run_visits(settings, directory.file("visits"));
  if (*herd) run_herd(settings.herd, settings.rounds, directory.file("herd"));
  if (*tenants) run_tenants(settings, directory.file("tenants"));
  if (*overload) run_overload(settings.overload, settings.seconds, directory.file("overload"));
  return 0;
}

}  // namespace
}  // namespace bench

int main(int count, char** words) {
  try {
    return bench::run(count, words);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "wharf-crowd: %s\n", error.what());
    return 1;
  }
}
