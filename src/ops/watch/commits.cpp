#include "ops/watch/commits.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/node_record.h"
#include "shared/node.h"

namespace wharf::ops {
namespace {

constexpr size_t changes_per_round_max = 1 << 16;

}  // namespace

Commits::Commits(const Log& log, LogPosition begin, LogPosition end) : log_(log) {
  unless_lost([&] {
    for (const Span& span : log.spans(begin, end)) unread_.push_back(span);
  });
}

std::optional<Commit> Commits::next() {
  while (read_.empty() && !unread_.empty() && !is_lost_) unless_lost([&] { read_stretch(); });
  if (read_.empty() || is_lost_) return std::nullopt;
  Commit commit = std::move(read_.front());
  read_.pop_front();
  return commit;
}

bool Commits::leads_on_from(LogPosition begin) {
  if (unread_.empty() || is_lost_) return false;
  bool follows = true;
  unless_lost([&] {
    if (unread_.front().begin == begin) return read_stretch();
    const std::optional<SegmentHeader> header = log_.header_of(generation_of(unread_.front().begin));
    follows = header && header->opening.previous_end == begin;
  });
  return follows && !is_lost_;
}

void Commits::read_stretch() {
  reached("watch.reads_log");
  const Span stretch = log_.first_records(unread_.front(), stretch_bytes_);
  stretch_bytes_ = std::min(4 * stretch_bytes_, uint32_t{1} << offset_bits);
  unread_.front().begin = stretch.end;
  if (stretch.end == unread_.front().end) unread_.pop_front();
  log_.scan({&stretch, 1}, [&](ByteSpan record) {
    const auto header = load<RecordHeader>(record.data());
    const std::optional<CommitNumber> previous = std::exchange(last_number_, header.commit);
    if (header.kind != RecordKind::commit) return;
    // A rewrite's records, and the commits that it took back, are no steps of the history.
    is_lost_ |= was_rewritten(log_.region(), header.position + 1) != Rewritten::no;
    const std::optional<NodeTrailer> trailer = trailer_of(record);
    if (trailer && trailer->node.settings.has(NodeSettings::is_local)) return;
    std::vector<PageId>& pages =
        read_.emplace_back(Commit{header.position, header.end(), header.commit, previous}).pages;
    for_each_entry(record,
                   [&](uint32_t /*offset*/, const EntryHeader& entry) { pages.push_back(entry.page()); });
  });
}

// The first position may be one at which no record starts.
void Commits::unless_lost(const std::function<void()>& read) {
  try {
    if (caught(read, Errc::corrupt)) is_lost_ = true;
  } catch (const Overtaken&) {
    is_lost_ = true;
  }
}

bool RecentCommits::has_all_after(LogPosition position) {
  if (position < begin_ || begin_ > end_) return false;
  if (!is_read_) {
    is_read_ = false;  // should it throw
    is_read_ = try_read();
  }
  return *is_read_;
}

bool RecentCommits::try_read() {
  const size_t changes_max = sometimes("watch.short_round") ? 1 : changes_per_round_max;
  Commits commits(log_, begin_, end_);
  while (std::optional<Commit> commit = commits.next()) {
    for (const PageId page : commit->pages) changes_.emplace_back(page, commits_.size());
    commits_.push_back(std::move(*commit));
    if (changes_.size() < changes_max) continue;
    end_ = commits_.back().end;
    break;
  }
  std::ranges::sort(changes_);
  return !commits.is_lost();
}

// It walks the commits for as long as that is cheaper than looking up each page.
const Commit* RecentCommits::first_to_change(std::span<const PageId> pages, LogPosition from,
                                             LogPosition to) const {
  const auto index_at = [&](LogPosition position) {
    return static_cast<uint32_t>(std::ranges::lower_bound(commits_, position, {}, &Commit::begin) -
                                 commits_.begin());
  };
  const auto is_wanted = [&](PageId page) { return std::ranges::binary_search(pages, page); };
  const uint32_t end = index_at(to);
  uint32_t next = index_at(from);
  for (size_t walked = 0; next < end && (walked += commits_[next].pages.size()) <= pages.size(); ++next) {
    if (std::ranges::any_of(commits_[next].pages, is_wanted)) return &commits_[next];
  }
  uint32_t first = end;
  for (auto page = pages.begin(); page != pages.end() && first > next; ++page) {
    const auto change = std::ranges::lower_bound(changes_, std::pair(*page, next));
    if (change != changes_.end() && change->first == *page) first = std::min(first, change->second);
  }
  return first < end ? &commits_[first] : nullptr;
}

}  // namespace wharf::ops
