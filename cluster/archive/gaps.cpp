#include "archive/gaps.h"

#include "archive/clocks.h"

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

uint64_t fill_gaps(Catalog& catalog, Handle& handle, const Head& head) {
  replica::Tap tap(handle);
  tap.refresh();
  const auto is_in_log = [&](CommitId commit) {
    return commit.number < head.last.number &&
           tap.holds({commit.number, commit.digest}) == replica::Holds::yes;
  };
  const Region& region = handle.log().region();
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
    const LogIndex* after = next == catalog.logs().end() ? nullptr : catalog.index_of(*next);
    const Moment last = after != nullptr ? after->header.parent : head.last;
    ClockNotes notes(catalog.store());
    notes.resume_at(first->clock(), first->number);
    for (Moment parent = *first;; parent = writer.last()) {
      writer.begin(parent);
      tap.for_each_after(parent, [&](const Moment& commit, std::span<const ForeignEntry> entries) {
        const CommitNumber before = writer.last().number;
        if (commit.number > last.number || !writer.try_add(commit, entries)) return false;
        notes.follow(commit.clock(), before, commit.position != 0);
        return true;
      });
      if (writer.empty()) break;
      writer.add_nonces(handle);
      const Reach reach =
          writer.last().number == last.number ? Reach{last.time, last.position, last.uptime} : Reach();
      // With a new serial, a gap that is half filled would pass for the archive's latest commit.
      bytes += writer.put(catalog.store(), end.serial, advanced(head.odometer).milliseconds, reach,
                          region->checkpoint.features.load());
    }
  }
  return bytes;
}

}  // namespace wharf::archive
