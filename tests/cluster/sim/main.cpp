// wharf-cluster-sim FIRST LAST runs those seeds, and stops at the first that breaks a promise.
// wharf-cluster-sim SEED runs one, and prints what happens.
#include <charconv>
#include <iostream>
#include <string_view>

#include "sim/run.h"
#include "stand_in.h"

namespace {

bool parse(std::string_view text, uint64_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

}  // namespace

int main(int argc, char** argv) {
  using namespace wharf::cluster::test;
  uint64_t first = 0;
  uint64_t last = 0;
  if (argc < 2 || argc > 3 || !parse(argv[1], first) || !parse(argv[argc - 1], last) || last < first) {
    std::cerr << "usage: wharf-cluster-sim FIRST_SEED LAST_SEED, or one SEED to trace it\n";
    return 2;
  }
  Counts totals;
  for (uint64_t seed = first; seed <= last; ++seed) {
    try {
      for (const auto& [name, count] : run_seed(seed, argc == 2)) totals[name] += count;
    } catch (const Violation& violation) {
      std::cout << "VIOLATION at seed " << seed << ": " << violation.what() << '\n';
      return 1;
    }
  }
  std::cout << last - first + 1 << " seeds passed\n";
  for (const auto& [name, count] : totals) std::cout << "  " << name << ": " << count << '\n';
  return 0;
}
