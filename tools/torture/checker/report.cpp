#include "checker/report.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace torture {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, checks, violations, examples, totals, peaks, steps)

namespace {

using Counts = std::map<std::string, uint64_t>;

constexpr Nanos recently = 250 * millisecond;

void add(Counts& sum, const Counts& counts) {
  for (const auto& [name, count] : counts) sum[name] += count;
}

uint64_t count_of(const Counts& counts, const std::string& name) {
  return counts.contains(name) ? counts.at(name) : 0;
}

void print_counts(std::string_view title, const Counts& counts) {
  fmt::print("{}:", title);
  for (const auto& [name, count] : counts) fmt::print(" {}={}", name, count);
  fmt::print("\n");
}

}  // namespace

void add_totals(const History& history, Verdict& verdict) {
  Counts& totals = verdict.totals;
  ++totals["rounds_" + history.geometry];
  Nanos last_acknowledgement = 0;
  for (const auto& [id, attempt] : history.attempts) {
    if (attempt.acknowledged != 0) ++totals["commits"];
    last_acknowledgement = std::max(last_acknowledgement, attempt.acknowledged);
  }
  if (history.power_cut) {
    ++totals["cuts"];
    if (last_acknowledgement != 0 && history.last_event - last_acknowledgement < recently) {
      ++totals["cuts_under_load"];
    }
  }
  if (history.audits > 1) totals["cuts_while_reopening"] += history.audits - 1;
  totals["stops"] += history.stops.size();
  totals["kills"] += history.kills.size();
  totals["kills_of_all"] += history.kills_of_all;
  for (const auto* faults : {&history.stops, &history.kills}) {
    for (const Fault& fault : *faults) ++verdict.steps[fault.step];
  }

  // The engine's counts restart at each recovery, so the largest sample is a lower bound.
  LogSample largest;
  for (const LogSample& sample : history.log_samples) {
    largest.resets = std::max(largest.resets, sample.resets);
    largest.takeovers = std::max(largest.takeovers, sample.takeovers);
    verdict.peak("backlog_bytes", sample.backlog_bytes);
  }
  totals["resets_at_least"] += largest.resets;
  totals["takeovers_at_least"] += largest.takeovers;
  verdict.peak("processes", history.processes);
  verdict.peak("reopen_ms", history.after.reopen / millisecond);
  verdict.peak("main_file_bytes", history.after.file_bytes);
}

void append_result(const std::filesystem::path& path, const std::string& run, uint32_t round,
                   const Verdict& verdict) {
  const nlohmann::json result = {{"run", run}, {"round", round}, {"verdict", verdict}};
  std::ofstream file(path, std::ios::app);
  file << result.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n' << std::flush;
  if (!file) throw std::runtime_error("cannot write " + path.string());
}

Verdict merge_results(const std::vector<std::filesystem::path>& paths) {
  Verdict sum;
  for (const std::filesystem::path& path : paths) {
    std::ifstream file(path);
    if (!file) throw std::runtime_error("cannot read " + path.string());
    std::map<uint32_t, nlohmann::json> rounds;
    for (std::string line; std::getline(file, line);) {
      // A line torn by a kill runs into the next, which is the same round judged again.
      const size_t start = line.rfind("{\"round\"");
      if (file.eof() || start == std::string::npos) continue;
      const nlohmann::json result = nlohmann::json::parse(line.substr(start));
      rounds[result.at("round")] = result;
    }
    for (const auto& [round, result] : rounds) {
      const auto verdict = result.at("verdict").get<Verdict>();
      add(sum.checks, verdict.checks);
      add(sum.violations, verdict.violations);
      add(sum.totals, verdict.totals);
      add(sum.steps, verdict.steps);
      for (const auto& [name, value] : verdict.peaks) sum.peak(name, value);
      for (const std::string& example : verdict.examples) {
        sum.examples.push_back(
            fmt::format("{} round {}: {}", result.at("run").get<std::string>(), round, example));
      }
    }
    ++sum.totals["runs"];
  }
  return sum;
}

void print_report(const Verdict& verdict) {
  for (const char* name : promise::all) {
    const uint64_t checks = count_of(verdict.checks, name);
    const uint64_t violations = count_of(verdict.violations, name);
    const char* state = checks == 0 ? "untested" : "kept";
    fmt::print("{:<9}{:<40}{:>12} checks{}\n", violations > 0 ? "BROKEN" : state, name, checks,
               violations > 0 ? fmt::format(", {} failed", violations) : "");
  }
  print_counts("totals", verdict.totals);
  print_counts("peaks", verdict.peaks);
  print_counts("faults by step", verdict.steps);
  for (const std::string& example : verdict.examples) fmt::print("{}\n", example);
  fmt::print("{}\n", verdict.violations.empty() ? "PASS" : "FAIL");
}

}  // namespace torture
