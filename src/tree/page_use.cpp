#include "tree/page_use.h"

#include <algorithm>

#include "tree/check.h"
#include "tree/damage.h"
#include "tree/hidden.h"
#include "tree/leaks.h"

namespace wharf::tree {
namespace {

std::vector<Run> joined(PageReader& pages, std::vector<Run> runs) {
  const uint32_t count = page_count(pages);
  std::ranges::sort(runs, {}, &Run::first);
  std::vector<Run> result;
  for (const Run& run : runs) {
    if (!is_within(run, count) || (!result.empty() && run.first < result.back().end())) {
      fail_damaged(pages, run.first, "it is listed as unused twice, or lies outside the file");
    }
    append_run(result, run);
  }
  return result;
}

}  // namespace

std::optional<std::vector<Run>> leaked_runs(PageReader& pages) {
  if (!may_have_leaks(read_root_record(pages))) return std::nullopt;
  CheckReport report = check(pages);
  if (!report.damage.empty()) {
    fail(Errc::corrupt, pages.path(), "is damaged, so the pages that were left of a damaged table or ",
         "value cannot be found; check the database");
  }
  return std::move(report.leaks);
}

std::vector<Run> runs_in_use(PageReader& pages, LeakedPages leaks) {
  std::vector<Run> unused;
  walk_free_pages(
      pages, [&](Run run) { unused.push_back(run); }, [](PageId /*id*/) {});
  for (const HiddenTree& hidden : list_hidden(pages)) {
    unused.insert(unused.end(), hidden.reserved.begin(), hidden.reserved.end());
  }
  if (leaks == LeakedPages::left_out)
    std::ranges::copy(leaked_runs(pages).value_or(std::vector<Run>()), std::back_inserter(unused));
  unused = joined(pages, std::move(unused));
  unused.push_back({page_count(pages), 0});

  std::vector<Run> used;
  PageId next = first_user_page;
  for (const Run& run : unused) {
    if (run.first > next) used.push_back({next, run.first - next});
    next = run.end();
  }
  return used;
}

std::vector<Run> free_runs(PageReader& pages) {
  std::vector<Run> runs;
  const auto add = [&](Run run) { runs.push_back(run); };
  walk_free_pages(pages, add, [&](PageId id) { add({id, 1}); });
  return joined(pages, std::move(runs));
}

uint64_t pages_in(const std::vector<Run>& runs) {
  uint64_t count = 0;
  for (const Run& run : runs) count += run.count;
  return count;
}

}  // namespace wharf::tree
