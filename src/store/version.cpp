#include "store/version.h"

#include <memory>

#include "base/page_image.h"

namespace wharf {
namespace {

// Only what follows the last whole version matters.
Version join_series(std::span<Version> series, Overlay& overlay) {
  size_t first = series.size() - 1;
  while (first > 0 && series[first].header.kind == VersionHeader::delta) --first;
  if (first == series.size() - 1) return std::move(series.back());

  Version joined{series.back().header, {}};
  joined.header.kind = series[first].header.kind;
  // After a malformed delta, the page fails its checksum.
  for (const Version& version : series.subspan(first)) (void)overlay.add(version.delta);
  joined.delta = joined.header.kind == VersionHeader::whole ? overlay.take_whole() : overlay.take_delta();
  return joined;
}

// Leaves the versions for whose index `is_seen` holds, each joined with the unseen ones before it.
template <class Seen>
void keep_seen(Versions& versions, Overlay& overlay, Seen is_seen) {
  size_t kept = 0;
  for (size_t begin = 0, index = 0; index < versions.size(); ++index) {
    if (!is_seen(index)) continue;
    versions[kept++] = join_series(std::span(versions).subspan(begin, index + 1 - begin), overlay);
    begin = index + 1;
  }
  versions.resize(kept);
}

Version encode_version(VersionHeader::Kind kind, const char* old_body, ByteSpan page) {
  const auto delta = std::make_unique_for_overwrite<char[]>(delta_bytes_max(page.size()));
  const size_t bytes = encode_delta(old_body, body_of(page), delta.get());
  return {{kind, header_of(page).stamp, header_of(page).checksum}, {delta.get(), bytes}};
}

}  // namespace

void apply_version(const VersionHeader& version, ByteSpan delta, PageId id, MutableBytes page) {
  if (version.kind == VersionHeader::whole) std::ranges::fill(page, '\0');
  if (apply_delta(delta, body_of(page))) {
    store(page.data(), PageHeader{0, id, version.page_checksum, version.stamp});
  } else {
    std::ranges::fill(page, '\0');
  }
}

Version version_between(ByteSpan from, ByteSpan to) {
  return encode_version(VersionHeader::delta, body_of(from).data(), to);
}

Version whole_version(ByteSpan page) {
  return encode_version(VersionHeader::whole, nullptr, page);
}

Snapshots::Snapshots(std::vector<LogPosition> positions) : positions_(std::move(positions)) {
  std::ranges::sort(positions_);
}

bool Snapshots::any_between(LogPosition older, LogPosition newer) const {
  const auto first_to_see_older = std::ranges::upper_bound(positions_, older);
  return (first_to_see_older != positions_.end() && *first_to_see_older <= newer) ||
         std::ranges::any_of(stretches_,
                             [&](auto stretch) { return stretch.first <= older && older < stretch.second; });
}

void join_versions(Versions& versions, const Snapshots& snapshots, Overlay& scratch) {
  if (versions.size() < 2) return;
  keep_seen(versions, scratch, [&](size_t index) {
    return index + 1 == versions.size() ||
           snapshots.any_between(versions[index].header.stamp, versions[index + 1].header.stamp);
  });
}

bool need_older(const Versions& versions, const Snapshots& snapshots) {
  return std::ranges::none_of(versions, [&](const Version& version) {
    return version.header.kind == VersionHeader::whole && snapshots.all_see(version.header.stamp);
  });
}

void advance_page(MutableBytes page, PageId id, const Versions& versions, Versions& past,
                  const Snapshots& snapshots, Overlay& scratch) {
  std::ranges::reverse(past);
  std::string before;
  for (const Version& version : versions) {
    const bool keeps = header_of(page).id == id && !snapshots.all_see(version.header.stamp);
    if (keeps) before.assign(page.data(), page.size());
    apply_version(version.header, version.delta, id, page);
    keeps ? past.push_back(version_between(page, before)) : past.clear();
  }
  std::ranges::reverse(past);
  LogPosition newer = header_of(page).stamp;
  keep_seen(past, scratch, [&](size_t index) {
    const LogPosition stamp = past[index].header.stamp;
    return snapshots.any_between(stamp, std::exchange(newer, stamp));
  });
}

}  // namespace wharf
