// wharf-torture: real processes on one database, under kills, stops and power cuts.
//
// The record folder is the only state, and each step below can be repeated. So after a power cut at any
// moment the same command goes on: dump what the last round left, have it judged, start the next round.
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <optional>

#include "driver/audit.h"
#include "driver/recorder.h"
#include "driver/supervisor.h"
#include "support/process.h"
#include "support/shared_memory.h"

namespace torture {
namespace {

namespace fs = std::filesystem;

void add_options(CLI::App& app, Settings& settings) {
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.dir, "Folder for the database")->required();
  app.add_option("--record", settings.record,
                 "Folder for the record, which a power cut must not touch [DIR/record]");
  app.add_option("--processes", settings.processes)->check(CLI::Range(2U, processes_max));
  app.add_option("--seconds", settings.seconds, "Time under load; 0 only judges an interrupted run")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--round-seconds", settings.round_seconds, "Time between judgements")
      ->check(CLI::PositiveNumber);
  app.add_option("--faults-per-second", settings.faults_per_second)->check(CLI::NonNegativeNumber);
  app.add_option("--stall-seconds", settings.stall_seconds, "Longest allowed time with no commit")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", settings.seed);
  app.add_option("--shard", settings.shard, "This machine's number, when several run one seed");
  app.add_option("--geometry", settings.geometry)->check(CLI::IsMember({"default", "tiny"}));
  app.add_flag("--sync-record", settings.sync_record, "Write the record through, for a remote file system");
  app.add_flag("--keep", settings.keep, "Keep the records of rounds that passed");
}

// Children inherit the lock, so this also waits until those of a killed run are gone.
void lock_record(const Settings& settings) {
  const int descriptor = ::open((settings.record / "lock").c_str(), O_WRONLY | O_CREAT, 0644);
  if (descriptor < 0 || flock(descriptor, LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + settings.record.string());
  }
}

std::optional<uint32_t> newest_dump(const Settings& settings) {
  std::optional<uint32_t> newest;
  for (const fs::directory_entry& entry : fs::directory_iterator(settings.record)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("dump-"))
      newest = std::max<uint32_t>(newest.value_or(0), std::stoul(name.substr(5)));
  }
  return newest;
}

bool run_checker(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(),
                   fs::read_symlink("/proc/self/exe").parent_path() / "wharf-torture-check");
  wharf::test::Process checker([&] {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& argument) { return argument.data(); });
    execv(pointers[0], pointers.data());
    throw std::system_error(errno, std::generic_category(), "cannot run " + arguments[0]);
  });
  checker.join();
  return checker.has_succeeded();
}

// A round that fails keeps its record, so it fails again on every restart and the evidence stays as it is.
bool judge(const Settings& settings, uint32_t round) {
  if (fs::exists(settings.dump(round)) &&
      !run_checker({"judge", settings.record, "--round", std::to_string(round), "--stall-seconds",
                    std::to_string(settings.stall_seconds), "--append", settings.record / "results.jsonl"})) {
    return false;
  }
  if (!settings.keep) {
    fs::remove(settings.dump(round));
    fs::remove_all(settings.round_dir(round));
  }
  return true;
}

bool run(const Settings& settings) {
  fs::create_directories(settings.dir);
  fs::create_directories(settings.record);
  lock_record(settings);
  if (!newest_dump(settings)) write_dump(settings, 0);
  const wharf::test::Shared<Traps> traps;
  auto left = static_cast<Nanos>(settings.seconds * second);
  for (uint32_t round = newest_dump(settings).value_or(0);;) {
    if (fs::exists(settings.round_dir(round))) write_dump(settings, ++round);
    if (round > 0 && !judge(settings, round - 1)) return false;
    if (left <= 0) return round == 0 || run_checker({"merge", settings.record / "results.jsonl"});
    const Nanos duration = std::min(left, static_cast<Nanos>(settings.round_seconds * second));
    run_round(settings, *traps, round, duration);
    left -= duration;
  }
}

}  // namespace
}  // namespace torture

int main(int argc, char** argv) {
  torture::Settings settings;
  CLI::App app("Runs processes on one database under kills and stops, and has their record judged.");
  torture::add_options(app, settings);
  CLI11_PARSE(app, argc, argv);
  if (settings.record.empty()) settings.record = settings.dir / "record";
  try {
    return torture::run(settings) ? 0 : 1;
  } catch (const std::exception& error) {
    std::cerr << "wharf-torture: " << error.what() << '\n';
    return 2;
  }
}
