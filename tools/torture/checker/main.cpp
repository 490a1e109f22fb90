// wharf-torture-check: judges the record that wharf-torture leaves. It shares no code with the engine.
#include <CLI/CLI.hpp>
#include <iostream>

#include "checker/report.h"

namespace torture {
namespace {

struct Judgement {
  std::filesystem::path record;
  uint32_t round = 0;
  double stall_seconds = 2;
  std::filesystem::path results;
};

bool judge(const Judgement& judgement) {
  const History history = read_history(judgement.record, judgement.round);
  Verdict verdict;
  check_outcomes(history, verdict);
  check_reads(history, verdict);
  check_progress(history, static_cast<Nanos>(judgement.stall_seconds * second), verdict);
  add_totals(history, verdict);
  if (!judgement.results.empty()) append_result(judgement.results, history.name, judgement.round, verdict);
  if (judgement.results.empty() || !verdict.violations.empty()) {
    std::cout << "round " << judgement.round << " of " << judgement.record.string() << std::endl;
    print_report(verdict);
  }
  return verdict.violations.empty();
}

bool merge(const std::vector<std::filesystem::path>& paths) {
  const Verdict verdict = merge_results(paths);
  print_report(verdict);
  return verdict.violations.empty();
}

}  // namespace
}  // namespace torture

int main(int argc, char** argv) {
  CLI::App app("Judges a torture record against each promise. Exits with 1 if one was broken.");
  app.require_subcommand(1);

  torture::Judgement judgement;
  CLI::App* judge = app.add_subcommand("judge", "Judge one round");
  judge->add_option("record", judgement.record)->required()->check(CLI::ExistingDirectory);
  judge->add_option("--round", judgement.round)->required();
  judge->add_option("--stall-seconds", judgement.stall_seconds, "Longest allowed time with no commit");
  judge->add_option("--append", judgement.results, "Add the result to this file; print only a failure");

  std::vector<std::filesystem::path> results;
  CLI::App* merge = app.add_subcommand("merge", "Sum the results.jsonl files of any number of runs");
  merge->add_option("results", results)->required()->check(CLI::ExistingFile);

  CLI11_PARSE(app, argc, argv);
  try {
    return (judge->parsed() ? torture::judge(judgement) : torture::merge(results)) ? 0 : 1;
  } catch (const std::exception& error) {
    std::cerr << "wharf-torture-check: " << error.what() << '\n';
    return 2;
  }
}
