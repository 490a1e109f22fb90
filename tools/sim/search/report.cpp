#include "search/report.h"

#include <algorithm>
#include <iomanip>
#include <ostream>

#include "hook_names.h"

namespace wharf::sim {

void Report::merge(const Report& other) {
  runs += other.runs;
  core_seconds += other.core_seconds;
  for (const auto& [name, count] : other.counters) counters[name] += count;
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  std::ranges::stable_sort(violations, {}, &Violation::number);
}

std::vector<std::string_view> Report::steps_never_reached() const {
  std::vector<std::string_view> names = step_names;
  std::erase_if(names, [&](std::string_view name) { return counters.contains(concat("step.", name)); });
  return names;
}

void Report::print(std::ostream& out, bool with_counters) const {
  if (with_counters) {
    for (const auto& [name, count] : counters) out << std::setw(16) << count << "  " << name << '\n';
    for (const std::string_view name : steps_never_reached())
      out << "   never reached  step." << name << '\n';
  }
  for (const Violation& violation : violations) {
    out << "VIOLATION: " << violation.what << "\n  replay: " << violation.replay << '\n';
  }
  out << runs << " runs in " << std::fixed << std::setprecision(1) << core_seconds << " core-seconds, "
      << step_names.size() - steps_never_reached().size() << " of " << step_names.size()
      << " named steps reached, " << violations.size() << " violations\n";
}

}  // namespace wharf::sim
