// wharf-bench: the command line. docs/reference/benchmarks.md explains the workloads and their figures.
#include <CLI/CLI.hpp>

#include "engines/sql/alone.h"
#include "gateway/record.h"
#include "gateway/run.h"
#include "harness/syncs.h"
#include "measures/measures.h"
#include "output.h"
#include "shapes/shapes.h"

namespace bench {
namespace {

constexpr int exit_wrong = 1;
constexpr int exit_usage = 2;
constexpr double seconds_max = 86'400;
constexpr size_t processes_max = 10'000;

class Program {
 public:
  Program() {
    app_.require_subcommand(1);
    app_.option_defaults()->always_capture_default()->take_last();
    add_gateway();
    add_check();
    add_measures();
    add_shapes();
    app_.add_subcommand("engines", "List the engines in this build, with their versions")->callback([] {
      for (const auto& [name, version] : available_engines()) fmt::print("{} {}\n", name, version);
    });
  }

  int run(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : exit_usage;
    }
    return failed_ ? exit_wrong : 0;
  }

 private:
  // Adds a subcommand with the options that all have.
  CLI::App* add(const std::string& name, const std::string& summary, const std::function<Json()>& measure) {
    std::vector<std::string> engines;
    for (const auto& [engine, version] : available_engines()) engines.push_back(engine);
    CLI::App* command = app_.add_subcommand(name, summary);
    command->add_option("--dir", settings_.directory, "Directory for the data")->required();
    command->add_option("--gb", settings_.gb, "Scale of the data, in GB")
        ->required()
        ->check(CLI::Range(1e-4, 1e3));
    command->add_option("--engine", settings_.store.engine, "The store to measure")
        ->check(CLI::IsMember(engines));
    command
        ->add_option("--tune", settings_.store.tuning,
                     "An engine's setting: orm, rowids, immediate, many (in SQL); mutex, mmap (sqlite); "
                     "late-sync (bdb)")
        ->take_all()
        ->check(CLI::IsMember({"orm", "rowids", "immediate", "many", "mutex", "mmap", "late-sync"}));
    command->add_option("--postgres", settings_.store.server,
                        "The connection string of a server, for that engine");
    command->add_option("--sync-ms", sync_ms_, "Slow every sync to this long")->check(CLI::Range(0.0, 1e4));
    command->add_option("--seed", settings_.seed, "Seed for keys, arrivals and faults");
    command->add_flag("--json", json_, "Print the figures as one line of JSON");
    command->callback([this, name, measure] { report(name, measure); });
    return command;
  }

  void add_seconds(CLI::App* command, double usual) {
    command->preparse_callback([this, usual](size_t /*arguments_left*/) { settings_.seconds = usual; });
    command->add_option("--seconds", settings_.seconds, "How long to run")
        ->check(CLI::Range(0.01, seconds_max))
        ->default_str(fmt::format("{}", usual));
  }
  void add_processes(CLI::App* command, size_t fewest) {
    command->add_option("--processes", settings_.processes, "Worker processes")
        ->check(CLI::Range(fewest, processes_max));
  }
  void add_readers(CLI::App* command) {
    PointReadSettings& reads = settings_.reads;
    command->add_option("--readers", reads.readers, "Reading processes")
        ->check(CLI::Range(size_t{1}, processes_max));
    command->add_flag("--uniform", reads.uniform, "Read keys drawn evenly, not by Zipf's law");
    command->add_option("--gets-per-snapshot", reads.gets_per_snapshot, "Reads in each fresh snapshot")
        ->check(CLI::PositiveNumber);
  }

  void add_gateway() {
    CLI::App* command = add("gateway", "The freight gateway: many processes, small durable commits", [this] {
      const bool open_ended =
          !settings_.situations.empty() && app_.get_subcommand("gateway")->count("--seconds") == 0;
      if (settings_.memory_gb > 0)
        settings_.store.cache_bytes = static_cast<size_t>(settings_.memory_gb * 1e9 / 4);
      if (settings_.host >= settings_.hosts) throw std::runtime_error("--host must be less than --hosts");
      settings_.seed += settings_.host;
      if (open_ended) settings_.seconds = seconds_max;
      return gateway::run_gateway(settings_);
    });
    add_processes(command, 2);
    add_seconds(command, 70);
    const CLI::Range day(0.0, seconds_max);
    CLI::Option* rate =
        command->add_option("--rate", settings_.rate, "Arrivals a second, in all; 0 saturates")
            ->check(CLI::Range(0.0, 1e7));
    CLI::Option* surge_rate =
        command->add_option("--surge-rate", settings_.surge_rate, "Arrivals a second during a surge")
            ->check(CLI::Range(1.0, 1e7))
            ->needs(rate);
    command->add_option("--surge-at", settings_.surges_at, "The seconds at which surges begin")
        ->take_all()
        ->check(day)
        ->needs(surge_rate);
    command->add_option("--surge-seconds", settings_.surge_seconds, "How long each lasts")->check(day);
    command->add_option("--hosts", settings_.hosts, "Machines that each run this command on one shared store")
        ->check(CLI::Range(1, 1000));
    command->add_option("--host", settings_.host, "Which of them this is, from 0");
    command
        ->add_option("--report-seconds", settings_.report_seconds,
                     "Life of a report's snapshot; 0 for no report")
        ->check(day);
    command->add_option("--report-rate", settings_.report_rate, "Containers that a report scans each second")
        ->check(CLI::Range(1e3, 1e8));
    command->add_flag("--hold-snapshot", settings_.hold_snapshot,
                      "One more report keeps one snapshot throughout. Faults stop it, but never kill it");
    CLI::Option* faults = command->add_flag("--faults", settings_.faults, "Stop and kill random workers");
    CLI::Option* deferred = command->add_option("--deferred", settings_.deferred,
                                                "Commits that a worker may have waiting for the disk");
    command->add_option("--batch", settings_.batch, "Transactions in each call, at saturation")
        ->check(CLI::PositiveNumber)
        ->needs(deferred);
    command->add_option("--timeline", settings_.timeline, "Write the run's progress to this file, as CSV");
    command->add_option("--row-seconds", settings_.row_seconds, "The time that each row of progress covers")
        ->check(CLI::PositiveNumber);
    command->add_option("--record", settings_.record,
                        "Keep the acknowledgements in this directory, for `check`");
    command->add_option("--timeout", settings_.store.timeout_seconds, "The store's timeout, in seconds")
        ->check(day);
    command->add_option("--memory-gb", settings_.memory_gb, "Evict the files, and cap all memory by cgroup")
        ->check(CLI::NonNegativeNumber);
    command->add_option("--cgroup", settings_.cgroup_parent,
                        "Make cgroups under this one, not the caller's own");
    command
        ->add_option("--situation", settings_.situations,
                     "NAME[@SECONDS][:ARGUMENT], from the list below; several are played in turn")
        ->take_all()
        ->excludes(faults);
    command->add_option("--pause", settings_.pause_seconds, "Seconds before and after each situation")
        ->check(day);
    add_readers(command);
    std::string footer = "Situations:";
    for (const auto& [name, summary] : gateway::situation_summaries())
      footer += fmt::format("\n  {:<32}{}", name, summary);
    command->footer(footer);
  }

  void add_check() {
    add("check", "Reopen the gateway's data after a run that was cut short, and check it",
        [this] { return gateway::check_record(settings_); })
        ->add_option("--record", settings_.record, "What that run was given as --record")
        ->required();
  }

  void add_measures() {
    CLI::App* reads = add("reads", "Point reads of the gateway's containers, each in a fresh snapshot",
                          [this] { return measure_point_reads(settings_, settings_.reads); });
    add_readers(reads);
    add_seconds(reads, 10);
    add("scans", "Scan the gateway's containers in both directions",
        [this] { return measure_scans(settings_); });
    add_seconds(add("single-writer", "One process commits alone",
                    [this] { return measure_single_writer(settings_); }),
                10);
    add_seconds(add("open-commit-close", "Open the gateway's data, commit once and close, over and over",
                    [this] { return measure_open_commit_close(settings_); }),
                5);
    CLI::App* idle =
        add("idle", "The cost of open handles that do nothing", [this] { return measure_idle(settings_); });
    add_processes(idle, 1);
    add_seconds(idle, 10);
#ifdef BENCH_ROWS
    add_seconds(add("sql-alone", "One connection's SQL on rows and on SQLite's own file, in turn",
                    [this] { return sql::measure_alone(settings_); }),
                10);
#endif
  }

  void add_shapes() {
    CLI::App* load = add("load", "Fill a new table, then read all of it back",
                         [this] { return shapes::measure_load(settings_, value_bytes_, random_order_); });
    load->add_option("--value-bytes", value_bytes_, "Size of each value")->check(CLI::Range(8, 1 << 30));
    load->add_flag("--random", random_order_, "Insert in random order, in transactions of 2 MB");

    CLI::App* shape = add("shape", "Reads and writes on data of another shape", [this] {
      return shapes::measure_shape(settings_, shapes::named_shapes().at(shape_));
    });
    shape->add_option("--shape", shape_, "Which one")
        ->required()
        ->check(CLI::IsMember(shapes::named_shapes()));
    add_processes(shape, 1);
    add_seconds(shape, 20);

    CLI::App* turnover = add("turnover", "The file's size after every row has been replaced several times",
                             [this] { return shapes::measure_turnover(settings_, rounds_); });
    turnover->add_option("--rounds", rounds_, "How many times");
    add_processes(turnover, 1);
  }

  void report(const std::string& benchmark, const std::function<Json()>& measure) {
    slow_syncs_to(from_seconds(sync_ms_ / 1000));
    Json figures = {{"benchmark", benchmark}, {"engine", settings_.store.engine}, {"gb", settings_.gb}};
    try {
      figures.update(measure());
      figures.emplace("correct", true);
    } catch (const std::exception& failure) {
      figures.update({{"failure", failure.what()}, {"correct", false}});
    }
    failed_ = !figures["correct"];
    if (failed_) fmt::print(stderr, "wharf-bench: {}\n", figures["failure"].get<std::string>());
    if (json_) return fmt::print("{}\n", figures.dump(-1, ' ', false, Json::error_handler_t::replace));
    if (benchmark == "gateway") return print_gateway_summary(figures);
    if (!failed_) print_figures(figures);
  }

  CLI::App app_{
      "Benchmarks of Wharf and its peers. Each checks every answer, and exits with 1 on a wrong one."};
  gateway::Settings settings_;
  double sync_ms_ = 0;
  size_t value_bytes_ = 200;
  bool random_order_ = false;
  std::string shape_;
  size_t rounds_ = 3;
  bool json_ = false;
  bool failed_ = false;
};

}  // namespace
}  // namespace bench

int main(int argument_count, char** arguments) {
  return bench::Program().run(argument_count, arguments);
}
