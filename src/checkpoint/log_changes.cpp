#include "checkpoint/log_changes.h"

#include <algorithm>
#include <map>

#include "base/hooks.h"
#include "base/preload.h"

namespace wharf {
namespace {

constexpr uint32_t entries_per_progress = 256;
constexpr uint32_t buckets_per_progress = 4096;
constexpr size_t listed_pages_max = 1 << 20;  // 16 MiB
constexpr uint32_t sampled_buckets_max = 4096;
constexpr size_t preloaded_pages = 32;  // with the longest chains, they still fit in a core's own cache
constexpr uint32_t preloaded_depth_max = 40;
constexpr size_t preloaded_entry_bytes_max = 1024;

bool is_commit(ByteSpan record) {
  return load<RecordHeader>(record.data()).kind == RecordKind::commit;
}

// Reading the rest would make the kernel find memory for it.
uint32_t buckets_used(const Region& region) {
  return std::min(region.header().index_buckets, region->buckets_used.load());
}

}  // namespace

LogChanges::LogChanges(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
                       std::function<void()> show_progress)
    : log_(log),
      grid_(grid),
      begin_(begin),
      end_(end),
      show_progress_(std::move(show_progress)),
      range_pages_(sometimes("sweep.short_range") ? grid.group_pages : grid.first_page(grid.zone_groups)),
      overlay_(grid.page_bytes - sizeof(PageHeader)) {
  const uint64_t index_bytes = uint64_t{log.region().header().index_buckets} * sizeof(platform::Pair<>);
  const bool is_short = log.distance(begin, end) < index_bytes / 2;
  if (is_short == sometimes("sweep.lists_the_other_way") ||
      log.noting_damage(end, [&] { list_from_log(); })) {
    pages_.clear();
    sample_index();
  }
}

Entry LogChanges::read_entry(const Link& link) {
  if (++entries_read_ % entries_per_progress == 0) show_progress_();
  buffer_.clear();
  return log_.read_entry(link, buffer_);
}

void LogChanges::list_from_log() {
  log_.scan(log_.spans(begin_, end_), [&](ByteSpan record) {
    if (!is_commit(record)) return;
    const LogPosition position = load<RecordHeader>(record.data()).position;
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      pages_.push_back({.position = position + offset, .page = entry.page()});
      if (pages_.size() % entries_per_progress == 0) show_progress_();
    });
  });
  std::ranges::sort(pages_, [&](const Link& left, const Link& right) {
    if (++entries_read_ % buckets_per_progress == 0) show_progress_();
    return std::pair(left.page, right.position) < std::pair(right.page, left.position);
  });
  const auto same_page = [](const Link& left, const Link& right) { return left.page == right.page; };
  pages_.erase(std::unique(pages_.begin(), pages_.end(), same_page), pages_.end());
  listed_to_ = UINT64_MAX;
  const size_t stride = pages_.size() / sampled_buckets_max + 1;
  for (size_t index = 0; index < pages_.size(); index += stride) sample_.push_back(pages_[index].page);
}

void LogChanges::sample_index() {
  const Region& region = log_.region();
  platform::expect_faults();
  const uint32_t used = buckets_used(region);
  for (uint32_t index = 0; index < used; index += used / sampled_buckets_max + 1) {
    if (const Link link = load_bucket(region, index).newest; link.position >= begin_)
      sample_.push_back(link.page);
  }
  std::ranges::sort(sample_);
}

template <class Visit>
void LogChanges::for_each_page_in(uint32_t index, const Visit& visit) {
  if (index % buckets_per_progress == 0) show_progress_();
  if (log_.region().bucket(index).key() < begin_) return;
  const Bucket bucket = load_bucket(log_.region(), index);
  visit(bucket.newest);
  if (!bucket.has_neighbours) return;
  const Entry entry = read_entry(bucket.newest);
  for (size_t neighbour = 0; neighbour < entry.header.neighbours; ++neighbour) {
    if (const Link link = entry.neighbour(buffer_, neighbour); link.position >= begin_) visit(link);
  }
}

// A holder may soon hand the sweep on, so it begins with a short range of pages, and doubles that each time.
void LogChanges::list_more_from_index() {
  const uint32_t buckets = log_.region().header().index_buckets;
  pages_ = std::vector<Link>();
  preloaded_to_ = 0;
  platform::expect_faults();
  if (range_pages_ >= buckets) return list_laps();
  const uint32_t used = buckets_used(log_.region());
  const uint64_t end = listed_to_ + range_pages_;
  std::vector<Link> pages;  // aside, or an error would leave a list that ends within a group
  for (uint64_t page = listed_to_; page < end; ++page) {
    if ((page & (buckets - 1)) >= used) continue;
    for_each_page_in(page & (buckets - 1), [&](const Link& link) {
      if (link.page == page) pages.push_back(link);
    });
  }
  pages_ = std::move(pages);
  listed_to_ = end;
  range_pages_ *= 2;
}

// Page numbers go round the buckets in *laps*, so each lap's pages come in order. If there are too many, the
// last laps are left for another listing.
void LogChanges::list_laps() {
  const Region& region = log_.region();
  const uint32_t buckets = region.header().index_buckets;
  const uint32_t lap_pages = std::max(buckets, grid_.group_pages);
  const size_t count_max = sometimes("sweep.short_list") ? 1 : listed_pages_max;
  std::map<uint32_t, std::vector<Link>> laps;
  uint64_t limit = UINT64_MAX;
  size_t count = 0;
  const auto add = [&](const Link& link) {
    if (link.page < listed_to_ || link.page >= limit) return;
    laps[link.page / buckets].push_back(link);
    if (++count <= count_max) return;
    const uint64_t last_lap = uint64_t{laps.rbegin()->first} * buckets / lap_pages * lap_pages;
    if (last_lap <= uint64_t{laps.begin()->first} * buckets) return;
    reached("sweep.list_cut_short");
    for (limit = last_lap; uint64_t{laps.rbegin()->first} * buckets >= limit; laps.erase(--laps.end()))
      count -= laps.rbegin()->second.size();
  };

  for (uint32_t index = 0, used = buckets_used(region); index < used; ++index) for_each_page_in(index, add);
  pages_.reserve(count);
  for (; !laps.empty(); laps.erase(laps.begin())) {
    pages_.insert(pages_.end(), laps.begin()->second.begin(), laps.begin()->second.end());
    show_progress_();
  }
  listed_to_ = limit;
}

// A list is cut only between groups.
std::vector<Link>::const_iterator LogChanges::first_page_from(uint32_t group) {
  const uint64_t page = uint64_t{group} * grid_.group_pages;
  if (page < listed_from_ || page > listed_to_) {
    pages_.clear();
    listed_to_ = page;
  }
  while (listed_to_ != UINT64_MAX && (pages_.empty() || pages_.back().page < page)) {
    listed_from_ = page;
    list_more_from_index();
  }
  return std::ranges::lower_bound(pages_, page, {}, &Link::page);
}

std::optional<uint32_t> LogChanges::next_group(uint32_t from) {
  const auto next = first_page_from(from);
  return next == pages_.end() ? std::nullopt : std::optional(grid_.group_of(next->page));
}

double LogChanges::share_before(uint32_t group) const {
  const auto before =
      std::ranges::lower_bound(sample_, uint64_t{group} * grid_.group_pages) - sample_.begin();
  return sample_.empty() ? 0 : static_cast<double>(before) / static_cast<double>(sample_.size());
}

// Each entry lies somewhere else, and only it says where the one before does. So following one chain is mostly
// waiting for memory. This follows many side by side, and checks nothing.
void LogChanges::preload_chains(size_t first) {
  preloaded_to_ = std::min(first + preloaded_pages, pages_.size());
  std::array<const char*, preloaded_pages> entries{};
  size_t count = 0;
  const auto ask_for = [&](LogPosition position) {
    const char* entry = position >= begin_ ? log_.mapped(position) : nullptr;
    if (entry == nullptr) return;
    preload(entry, 2 * cache_line_bytes);
    entries[count++] = entry;
  };
  for (size_t index = first; index < preloaded_to_; ++index) ask_for(pages_[index].position);
  for (uint32_t depth = 0; depth < preloaded_depth_max && count != 0; ++depth) {
    for (const char* entry : std::span(entries).first(std::exchange(count, 0))) {
      EntryHeader header{};
      platform::copy_shared(&header, entry, sizeof header);
      preload(entry + cache_line_bytes, std::min<size_t>(header.bytes(), preloaded_entry_bytes_max));
      if (!header.whole()) ask_for(header.previous.position);
    }
  }
}

// It goes from the newest entry back. A *series* is entries that no snapshot falls within, and makes one
// version.
Versions LogChanges::versions_of(Link link, const Snapshots& snapshots) {
  Versions versions;
  const auto end_series = [&] {
    if (series_.empty()) return;
    std::ranges::reverse(series_);
    join_versions(series_, {}, overlay_);
    versions.push_back(std::move(series_.front()));
    series_.clear();
  };
  series_.clear();
  VersionHeader last;  // the entry that was taken last
  const auto is_needless = [&](LogPosition position) {
    return position >= end_ ||
           (last.kind == VersionHeader::whole && !snapshots.any_between(position, last.stamp));
  };
  while (link.position >= begin_ && !is_needless(begin_)) {
    const Entry entry = read_entry(link);
    const LogPosition base = entry.header.base;
    link = entry.header.previous;
    if (is_needless(entry.position)) {
      if (base >= begin_ && is_needless(base) && base < log_.region()->flush.durable.load())
        link.position = base;
      continue;
    }
    if (snapshots.any_between(entry.position, last.stamp)) end_series();
    last = {entry.header.whole() ? VersionHeader::whole : VersionHeader::delta, entry.position,
            entry.header.page_checksum};
    const ByteSpan delta = entry.delta(buffer_);
    series_.push_back({last, {delta.data(), delta.size()}});
  }
  end_series();
  std::ranges::reverse(versions);
  return versions;
}

uint32_t LogChanges::find_versions(uint32_t group, const Snapshots& snapshots, GroupVersions& versions) {
  platform::expect_faults();
  uint32_t pages = 0;
  for (auto link = first_page_from(group); link != pages_.end() && grid_.group_of(link->page) == group;
       ++link) {
    if (const size_t index = link - pages_.begin(); index >= preloaded_to_) preload_chains(index);
    Versions& of_page = versions[grid_.index_of(link->page)];
    of_page = versions_of(*link, snapshots);
    pages += of_page.empty() ? 0 : 1;
  }
  return pages;
}

bool has_commits(const Log& log, LogPosition begin, LogPosition end) {
  bool found = false;
  const std::optional<Error> damage = log.noting_damage(end, [&] {
    for (const Span& span : log.spans(begin, end)) {
      if (!found) log.scan({&span, 1}, [&](ByteSpan record) { found = found || is_commit(record); });
    }
  });
  return found || damage;
}

}  // namespace wharf
