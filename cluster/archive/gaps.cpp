#include "archive/gaps.h"

namespace wharf::archive {
namespace {

// None if no base leads to it. Pruning removes a base's manifest before its log, so what that leaves is not taken for a gap.
std::optional<Moment> restorable_moment(Catalog& catalog, CommitId end) {
  const Path path = catalog.path_to(end);
  if (path.bases.empty() || !catalog.store().get(spelled(path.bases.back()->name))) return std::nullopt;
  if (path.steps.empty()) return path.bases.back()->name.moment();
  const LogIndex* index = catalog.index_of(*path.steps.back().object);
  return index != nullptr ? std::optional(*index->find(end.number)) : std::nullopt;
}

}  // namespace

uint64_t fill_gaps(Catalog& catalog, Pager& pager, const Head& head) {
  replica::Tap tap(pager);
  tap.refresh();
  const auto is_in_log = [&](CommitId commit) {
    return commit.number < head.last.number &&
           tap.holds({commit.number, commit.digest}) == replica::Holds::yes;
  };
  const Region& region = pager.log().region();
  LogWriter writer(region.page_bytes());
  uint64_t bytes = 0;
  for (const End& end : catalog.ends()) {
    const std::optional<Moment> first =
        is_in_log(end.commit) ? restorable_moment(catalog, end.commit) : std::nullopt;
    if (!first) continue;
    const auto next = std::ranges::find_if(catalog.logs(), [&](const LogObject& log) {
      return log.name.parent.number > end.commit.number && is_in_log(log.name.parent);
    });
    // Where a log begins, its commit has the time of that beginning, and what fills the gap must reach so far.
    const Moment last = next == catalog.logs().end() ? head.last
                                                     : Moment{.number = next->name.parent.number,
                                                              .time = next->name.times.low,
                                                              .position = next->name.positions.low};
    for (Moment parent = *first;; parent = writer.last()) {
      writer.begin(parent);
      tap.for_each_after(parent, [&](const Moment& commit, std::span<const ForeignEntry> entries) {
        return commit.number <= last.number && writer.try_add(commit, entries);
      });
      if (writer.empty()) break;
      const Reach reach = writer.last().number == last.number ? Reach{last.time, last.position} : Reach();
      // With a new serial, a gap that is half filled would pass for the archive's latest commit.
      bytes += writer.put(catalog.store(), end.serial, reach, region->checkpoint.features.load());
    }
  }
  return bytes;
}

}  // namespace wharf::archive
