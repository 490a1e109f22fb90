#include "gateway/record.h"

#include <fstream>

#include "gateway/check.h"
#include "harness/system.h"

namespace bench::gateway {
namespace {

constexpr const char* run_file_name = "run.json";

}  // namespace

void clear_record(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  std::filesystem::remove(directory / run_file_name);
  std::filesystem::remove(directory / slots_file_name);
}

void write_record(const Board& board, CheckedRows earlier) {
  const Json run = {{"roles", board.roles},
                    {"host", board.settings.host},
                    {"hosts", board.settings.hosts},
                    {"first_clock_ns", board.first_clock_ns},
                    {"duration_ns", board.duration_ns()},
                    {"events", earlier.events},
                    {"ledger", earlier.ledger}};
  replace_file(board.settings.record / run_file_name, run.dump() + "\n");
}

Json check_record(const Settings& settings) {
  std::ifstream file(settings.record / run_file_name);
  if (!file) throw std::runtime_error(settings.record.string() + " holds no record of a run");
  if (!Dataset::is_loaded(settings.directory)) {
    throw std::runtime_error(settings.directory.string() + " holds no loaded data");
  }
  const Json run = Json::parse(file);
  Dataset dataset(settings.directory, settings.store, settings.gb);
  Settings as_run = settings;
  as_run.host = run.at("host");
  as_run.hosts = run.at("hosts");
  Board board(as_run, run.at("roles"), dataset.container_count());
  board.first_clock_ns = run.at("first_clock_ns");
  board.shared_duration_ns->set(run.at("duration_ns"));
  uint64_t acknowledged = 0;
  for (const Slot& slot : board.slots) acknowledged += slot.committed.get();
  Json figures = {{"acknowledged_commits", acknowledged}};
  figures.update(reopen_and_check(dataset, board, {run.at("events"), run.at("ledger")}));
  return figures;
}

}  // namespace bench::gateway
