// The promises, and what one round says about each.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <vector>

#include "checker/history.h"

namespace torture {

// docs/internals/torture.md says what each of these means and how it is judged.
namespace promise {
inline constexpr const char* durable = "acknowledged-commits-survive";
inline constexpr const char* recovery = "reopening-yields-the-committed-prefix";
inline constexpr const char* prefix = "reads-see-a-prefix";
inline constexpr const char* fresh = "reads-are-never-stale";
inline constexpr const char* order = "one-commit-order";
inline constexpr const char* serializable = "serializable-with-ranges";
inline constexpr const char* own_writes = "transactions-see-their-own-writes";
inline constexpr const char* refusals = "refused-means-never-committed";
inline constexpr const char* overlap = "only-overlap-conflicts";
inline constexpr const char* exclusive = "exclusive-runs-alone";
inline constexpr const char* errors = "errors-have-a-cause";
inline constexpr const char* long_reader = "long-readers-keep-their-snapshot";
inline constexpr const char* log_cap = "log-stays-under-its-cap";
inline constexpr const char* paused = "nobody-waits-for-the-paused";
inline constexpr const char* dead = "dead-holders-are-recovered";
inline constexpr const char* starvation = "nobody-starves";
inline constexpr std::array all = {durable,    recovery, prefix,  fresh,     order,  serializable,
                                   own_writes, refusals, overlap, exclusive, errors, long_reader,
                                   log_cap,    paused,   dead,    starvation};
}  // namespace promise

struct Verdict {
  static constexpr uint64_t examples_max = 3;

  std::map<std::string, uint64_t> checks;      // by promise
  std::map<std::string, uint64_t> violations;  // by promise
  std::vector<std::string> examples;
  std::map<std::string, uint64_t> totals;  // merged by adding
  std::map<std::string, uint64_t> peaks;   // merged by taking the larger
  std::map<std::string, uint64_t> steps;   // aimed faults, by step

  // `explain` is called only if the promise was broken.
  template <typename Explain>
  bool expect(const char* promise, bool kept, const Explain& explain) {
    ++checks[promise];
    if (!kept && ++violations[promise] <= examples_max) examples.push_back(promise + (": " + explain()));
    return kept;
  }

  void peak(const std::string& name, uint64_t value) { peaks[name] = std::max(peaks[name], value); }
};

void check_outcomes(const History& history, Verdict& verdict);
void check_reads(const History& history, Verdict& verdict);
void check_progress(const History& history, Nanos stall_max, Verdict& verdict);

}  // namespace torture
