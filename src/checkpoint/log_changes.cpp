#include "checkpoint/log_changes.h"

#include <algorithm>
#include <map>

#include "base/hooks.h"
#include "base/preload.h"
#include "log/bad_blocks.h"

namespace wharf {
namespace {

constexpr uint32_t entries_per_progress = 256;
constexpr uint32_t buckets_per_progress = 4096;
constexpr size_t listed_pages_max = 1 << 20;  // 16 MiB
constexpr uint32_t sampled_buckets_max = 4096;
constexpr size_t preloaded_pages = 32;  // with the longest chains, they still fit in a core's own cache
constexpr uint32_t preloaded_depth_max = 40;
constexpr size_t preloaded_entry_bytes_max = 1024;
// To watch the disk takes two system calls. One wait for it costs as much as sorting a hundred entries.
constexpr uint32_t groups_per_watched = 16;
constexpr uint64_t waits_min = 16;
constexpr uint64_t entries_per_wait_max = 64;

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
      joiner_(grid.page_bytes - sizeof(PageHeader)) {
  const uint64_t index_bytes = uint64_t{log.region().header().index_buckets} * sizeof(platform::Pair<>);
  const bool is_short = log.distance(begin, end) < index_bytes / 2;
  reads_in_order_ = is_short != sometimes("sweep.lists_the_other_way");
  if (!reads_in_order_ || !list_more_from_log() || listed_to_ != UINT64_MAX) {
    sample_index();
    return;
  }
  const size_t stride = pages_.size() / sampled_buckets_max + 1;
  for (size_t index = 0; index < pages_.size(); index += stride) sample_.push_back(pages_[index].page);
}

void LogChanges::watch_disk() {
  watched_from_.emplace(platform::bytes_from_disk(), entries_read_);
}

void LogChanges::count_waits() {
  if (!watched_from_) return;
  const auto [bytes, entries] = watched_from_.value();
  watch_disk();
  waits_ += (watched_from_.value().first - bytes) / cache_page_bytes;
  entries_watched_ += entries_read_ - entries;
  const bool is_cold = waits_ >= waits_min && waits_ * entries_per_wait_max >= entries_watched_;
  if (is_cold || sometimes("sweep.finds_log_cold")) reads_in_order_ = !met_damage_;
}

Entry LogChanges::read_entry(const Link& link) {
  if (++entries_read_ % entries_per_progress == 0) show_progress_();
  buffer_.clear();
  return log_.read_entry(link, buffer_);
}

// False, with nothing listed, if the next group has to be found by the index.
bool LogChanges::list_more_from_log() {
  pages_.clear();
  uint64_t end = listed_to_;
  if (log_.noting_damage(end_, [&] { end = sorted_.read_from(listed_to_); })) {
    met_damage_ = true;
    reads_in_order_ = false;
    return false;
  }
  if (end == listed_to_) return false;
  for (size_t index = 0; index < sorted_.size(); ++index) {
    if (const PageId page = sorted_.page_at(index); pages_.empty() || pages_.back().page != page)
      pages_.push_back({.staged = static_cast<StagedAt>(index), .page = page});
  }
  are_sorted_ = true;
  listed_to_ = end;
  return true;
}

// A listing that finds the log cold is given up, unless it has just been found that sorting will not do.
void LogChanges::list_more() {
  const bool was_in_order = reads_in_order_;
  if (was_in_order && list_more_from_log()) return;
  sorted_.clear();
  are_sorted_ = false;
  if (reads_in_order_) range_pages_ = grid_.group_pages;
  watched_from_.reset();
  if (!was_in_order) watch_disk();
  list_more_from_index();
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
  if (entries_read_ % entries_per_progress == 0) count_waits();
  const Entry entry = read_entry(bucket.newest);
  for (size_t neighbour = 0; neighbour < entry.header.neighbours; ++neighbour) {
    if (const Link link = entry.neighbour(buffer_, neighbour); link.position >= begin_) visit(link);
  }
}

// A holder may soon hand the sweep on, so it begins with a short range of pages, and doubles that each time.
void LogChanges::list_more_from_index() {
  const uint32_t buckets = log_.region().header().index_buckets;
  pages_ = ScratchVector<Link>();
  preloaded_to_ = 0;
  platform::expect_faults();
  if (range_pages_ >= buckets) return list_laps();
  const uint32_t used = buckets_used(log_.region());
  const uint64_t end = listed_to_ + range_pages_;
  ScratchVector<Link> pages;  // aside, or an error would leave a list that ends within a group
  for (uint64_t page = listed_to_; page < end; ++page) {
    if (watched_from_ && reads_in_order_) return;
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
  std::map<uint32_t, ScratchVector<Link>> laps;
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

  for (uint32_t index = 0, used = buckets_used(region); index < used; ++index) {
    if (watched_from_ && reads_in_order_) return;
    for_each_page_in(index, add);
  }
  pages_.reserve(count);
  for (; !laps.empty(); laps.erase(laps.begin())) {
    pages_.insert(pages_.end(), laps.begin()->second.begin(), laps.begin()->second.end());
    show_progress_();
  }
  listed_to_ = limit;
}

// A list is cut only between groups.
ScratchVector<Link>::const_iterator LogChanges::first_page_from(uint32_t group) {
  const uint64_t page = uint64_t{group} * grid_.group_pages;
  if (page < listed_from_ || page > listed_to_ || std::exchange(has_turned_cold_, false)) {
    pages_.clear();
    listed_to_ = page;
  }
  while (listed_to_ != UINT64_MAX && (pages_.empty() || pages_.back().page < page)) {
    listed_from_ = page;
    list_more();
  }
  return std::ranges::lower_bound(pages_, page, {}, &Link::page);
}

std::optional<uint32_t> LogChanges::next_group(uint32_t from) {
  const auto next = first_page_from(from);
  return next == pages_.end() ? std::nullopt : std::optional(grid_.group_of(next->page));
}

std::optional<std::vector<uint32_t>> LogChanges::groups_of_few_pages(uint32_t first_group, uint32_t end_group,
                                                                     size_t pages_max) {
  auto link = first_page_from(first_group);
  if (uint64_t{end_group} * grid_.group_pages > listed_to_) return std::nullopt;
  std::vector<uint32_t> groups;
  for (size_t pages = 0; link != pages_.end() && grid_.group_of(link->page) < end_group; ++link) {
    if (++pages > pages_max) return std::nullopt;
    if (groups.empty() || groups.back() != grid_.group_of(link->page))
      groups.push_back(grid_.group_of(link->page));
  }
  return groups;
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

void LogChanges::follow_chain(Link link) {
  const auto is_needless = [&](LogPosition position) {
    return position >= end_ || joiner_.is_replaced(position);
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
    joiner_.add({entry.header.whole() ? VersionHeader::whole : VersionHeader::delta, entry.position,
                 entry.header.page_checksum},
                entry.delta(buffer_));
  }
}

void LogChanges::take_sorted(Link link) {
  size_t end = link.staged;
  while (end < sorted_.size() && sorted_.page_at(end) == link.page) ++end;
  while (end > link.staged && !joiner_.is_replaced(begin_)) {
    const SortedLog::Change change = sorted_.change_at(--end);
    if (!joiner_.is_replaced(change.header.stamp)) joiner_.add(change.header, change.delta);
  }
}

uint32_t LogChanges::find_versions(uint32_t group, const Snapshots& snapshots, GroupVersions& versions) {
  platform::expect_faults();
  const auto is_in_group = [&](auto link) {
    return link != pages_.end() && grid_.group_of(link->page) == group;
  };
  auto link = first_page_from(group);
  watched_from_.reset();
  if (is_in_group(link) && !reads_in_order_ && groups_found_++ % groups_per_watched == 0) watch_disk();
  uint32_t pages = 0;
  for (; is_in_group(link); ++link) {
    Versions& of_page = versions[grid_.index_of(link->page)];
    joiner_.begin(snapshots, of_page);
    if (const size_t index = link - pages_.begin(); !are_sorted_ && index >= preloaded_to_)
      preload_chains(index);
    are_sorted_ ? take_sorted(*link) : follow_chain(*link);
    joiner_.finish();
    pages += of_page.empty() ? 0 : 1;
  }
  count_waits();
  has_turned_cold_ = watched_from_ && reads_in_order_;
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
