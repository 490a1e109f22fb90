#include "checkpoint/log_changes.h"

namespace wharf {
namespace {

constexpr size_t entries_per_progress = 256;

bool is_commit(ByteSpan record) {
  return load<RecordHeader>(record.data()).kind == RecordKind::commit;
}

}  // namespace

LogChanges::LogChanges(const Log& log, const Grid& grid, LogPosition begin, LogPosition end,
                       const std::function<void(bool)>& show_progress)
    : log_(log), grid_(grid), begin_(begin), end_(end) {
  log.scan(log.spans(begin, end), [&](ByteSpan record) {
    if (!is_commit(record)) return;
    const LogPosition position = load<RecordHeader>(record.data()).position;
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      entries_.push_back({.position = position + offset, .page = entry.page()});
      if (entries_.size() % entries_per_progress == 0) show_progress(false);
    });
  });
  show_progress(true);
  std::ranges::stable_sort(entries_, {}, &Link::page);
  for (const Link& entry : entries_) {
    if (pages_.empty() || pages_.back() != entry.page) pages_.push_back(entry.page);
  }
}

std::optional<uint32_t> LogChanges::next_group(uint32_t from) const {
  const auto next = std::ranges::lower_bound(pages_, grid_.first_page(from));
  return next == pages_.end() ? std::nullopt : std::optional(grid_.group_of(*next));
}

double LogChanges::share_before(uint32_t group) const {
  const auto before = std::ranges::lower_bound(pages_, grid_.first_page(group)) - pages_.begin();
  return pages_.empty() ? 0 : static_cast<double>(before) / static_cast<double>(pages_.size());
}

void LogChanges::append_versions(uint32_t group, GroupVersions& versions,
                                 const std::function<void()>& show_progress) {
  auto link = std::ranges::lower_bound(entries_, grid_.first_page(group), {}, &Link::page);
  for (size_t count = 1; link != entries_.end() && grid_.group_of(link->page) == group; ++link, ++count) {
    if (count % entries_per_progress == 0) show_progress();
    buffer_.clear();
    const Entry entry = log_.read_entry(*link, buffer_);
    const ByteSpan delta = entry.delta(buffer_);
    const VersionHeader header{entry.header.whole() ? VersionHeader::whole : VersionHeader::delta,
                               entry.position, entry.header.page_checksum};
    versions.at(grid_.index_of(link->page)).push_back({header, {delta.data(), delta.size()}});
  }
}

bool has_commits(const Log& log, LogPosition begin, LogPosition end) {
  bool found = false;
  for (const Span& span : log.spans(begin, end)) {
    if (!found) log.scan({&span, 1}, [&](ByteSpan record) { found = found || is_commit(record); });
  }
  return found;
}

}  // namespace wharf
