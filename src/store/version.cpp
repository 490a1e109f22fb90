#include "store/version.h"

#include "base/page_image.h"

namespace wharf {
namespace {

// Only what follows the last version that needs no base matters.
Version join_series(std::span<Version> series, Overlay& overlay) {
  size_t first = series.size() - 1;
  while (first > 0 && series[first].header.kind == VersionHeader::delta) --first;
  if (first == series.size() - 1) return std::move(series.back());

  Version joined{series.back().header, {}};
  joined.header.kind = series[first].header.kind;
  for (const Version& version : series.subspan(first)) {
    if (!overlay.add(version.delta)) joined.header.kind = VersionHeader::discarded;
  }
  joined.delta = joined.header.kind == VersionHeader::whole ? overlay.take_whole() : overlay.take_delta();
  if (joined.header.kind == VersionHeader::discarded) joined.delta.clear();
  return joined;
}

}  // namespace

void apply_version(const VersionHeader& version, ByteSpan delta, PageId id, MutableBytes page) {
  if (version.kind == VersionHeader::whole) std::ranges::fill(page, '\0');
  if (version.kind != VersionHeader::discarded && apply_delta(delta, body_of(page))) {
    store(page.data(), PageHeader{0, id, version.page_checksum, version.stamp});
  } else {
    std::ranges::fill(page, '\0');
  }
}

Snapshots::Snapshots(std::vector<LogPosition> positions) : positions_(std::move(positions)) {
  std::ranges::sort(positions_);
}

bool Snapshots::any_between(LogPosition older, LogPosition newer) const {
  const auto first_to_see_older = std::ranges::upper_bound(positions_, older);
  return first_to_see_older != positions_.end() && *first_to_see_older <= newer;
}

void join_versions(Versions& versions, const Snapshots& snapshots, Overlay& scratch) {
  if (versions.size() < 2) return;
  size_t joined = 0;
  for (size_t begin = 0, end = 1; begin < versions.size(); ++end) {
    if (end < versions.size() &&
        !snapshots.any_between(versions[end - 1].header.stamp, versions[end].header.stamp))
      continue;
    versions[joined++] = join_series(std::span(versions).subspan(begin, end - begin), scratch);
    begin = end;
  }
  versions.resize(joined);
}

}  // namespace wharf
