// Results: one line of JSON for each round, and their sum over rounds and machines.
#pragma once

#include "checker/verdict.h"

namespace torture {

// Counts what the round exercised.
void add_totals(const History& history, Verdict& verdict);
void append_result(const std::filesystem::path& path, const std::string& run, uint32_t round,
                   const Verdict& verdict);
// A round that one file holds twice counts once.
Verdict merge_results(const std::vector<std::filesystem::path>& paths);
void print_report(const Verdict& verdict);

}  // namespace torture
