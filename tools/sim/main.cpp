#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <regex>

#include "focus.h"
#include "scenario.h"
#include "search/search.h"
#include "search/sweep.h"

namespace wharf::sim {
namespace {

struct Arguments {
  std::string numbers;
  std::string focus;
  std::string sweep;
  std::string shard = "0/1";
  std::string report;
  std::vector<std::string> merge;
  bool onlookers = false;
  bool counters = false;
  Search search;
};

void declare(CLI::App& app, Arguments& arguments) {
  Search& search = arguments.search;
  app.add_option("--seeds,--cases", arguments.numbers, "A, A..B (both included) or A..");
  app.add_option("--focus", arguments.focus, "Aim every seed at one part of the engine, or at one scenario")
      ->check(CLI::IsMember(focus_names()) | CLI::IsMember(scenario_names()));
  app.add_flag("--onlookers", arguments.onlookers, "Make half of all handles readers without write access");
  app.add_option("--sweep", arguments.sweep, "Try each fault at every step of a scenario")
      ->check(CLI::IsMember(Sweep::scenario_names()))
      ->excludes("--onlookers");
  app.add_option("--shard", arguments.shard,
                 "I/N: take every Nth seed or case, from the Ith (counting from 0)");
  app.add_option("--jobs", search.jobs, "Worker processes")->check(CLI::Range(1, 4096));
  app.add_option("--seconds", search.seconds, "Start no run after this long")->check(CLI::PositiveNumber);
  app.add_option("--violations", search.violations_max, "Stop after this many (default 1)")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", search.settings.trace, "Tell what happens, step by step");
  app.add_flag("--counters", arguments.counters, "Print how often each step, fault and error came up");
  app.add_option("--report", arguments.report, "Write the result to this JSON file");
  app.add_option("--merge", arguments.merge, "Add these reports up instead of searching")
      ->check(CLI::ExistingFile);
}

void choose_numbers(const Arguments& arguments, Search& search) {
  std::smatch parts;
  const std::string numbers = arguments.numbers.empty() ? "0.." : arguments.numbers;
  if (!std::regex_match(numbers, parts, std::regex(R"((\d{1,18})(\.\.(\d{0,18}))?)"))) {
    throw std::runtime_error("--seeds takes A, A..B or A.., not " + numbers);
  }
  search.first = std::stoull(parts[1]);
  search.last = parts[3].length() > 0 ? std::stoull(parts[3]) : parts[2].matched ? INT64_MAX : search.first;
  if (search.last < search.first) throw std::runtime_error("--seeds " + numbers + " is an empty range");
  if (!std::regex_match(arguments.shard, parts, std::regex(R"((\d{1,9})/(\d{1,9}))")) ||
      std::stoull(parts[1]) >= std::stoull(parts[2])) {
    throw std::runtime_error("--shard takes I/N with I below N, not " + arguments.shard);
  }
  search.first += std::stoull(parts[1]);
  search.stride = std::stoull(parts[2]);
}

Report run_search(const Arguments& arguments) {
  Search search = arguments.search;
  choose_numbers(arguments, search);
  search.replay = "wharf-sim --trace";
  if (arguments.sweep.empty()) {
    if (arguments.numbers.empty()) throw std::runtime_error("give --seeds, --sweep or --merge; see --help");
    search.plan = [&](uint64_t seed) {
      Plan plan = random_plan(seed, arguments.focus);
      if (arguments.onlookers) add_onlookers(plan);
      return plan;
    };
    if (arguments.onlookers) search.replay += " --onlookers";
    search.replay += (arguments.focus.empty() ? "" : " --focus " + arguments.focus) + " --seeds ";
  } else {
    const Sweep sweep(arguments.sweep);
    search.plan = [sweep](uint64_t number) { return sweep.plan(number); };
    search.last = std::min(search.last, sweep.cases() - 1);
    search.replay += " --sweep " + arguments.sweep + " --cases ";
  }
  return sim::search(search);
}

int execute(const Arguments& arguments) {
  Report report = arguments.merge.empty() ? run_search(arguments) : Report();
  for (const std::string& path : arguments.merge) report.merge(nlohmann::json::parse(std::ifstream(path)));
  report.print(std::cout, arguments.counters || !arguments.merge.empty());
  if (!arguments.report.empty()) {
    nlohmann::json json = report;
    json["steps_never_reached"] = report.steps_never_reached();
    if (!(std::ofstream(arguments.report) << json.dump(1) << '\n' << std::flush)) {
      throw std::runtime_error("cannot write " + arguments.report);
    }
  }
  return report.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace wharf::sim

int main(int argc, char** argv) {
  CLI::App app(
      "Runs Wharf's engine under simulated kills, pauses, power cuts and disk faults, and checks its "
      "promises.\nExits with 1 if one is broken, and with 2 if it could not search.");
  wharf::sim::Arguments arguments;
  declare(app, arguments);
  try {
    app.parse(argc, argv);
    return execute(arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    std::cerr << "wharf-sim: " << error.what() << '\n';
    return 2;
  }
}
