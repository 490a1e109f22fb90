#include "read/changed_pages.h"

#include "base/hooks.h"
#include "platform/faults.h"
#include "store/changed_groups.h"

namespace wharf {
namespace {

constexpr uint32_t pages_per_word = 64;

}  // namespace

// The log comes first. Whatever a checkpoint takes out of it meanwhile is then in the root that is searched.
ChangedPages::ChangedPages(const Log& log, const platform::File& file, LogPosition since,
                           const std::function<void()>& show_progress) {
  const Region& region = log.region();
  const MetadataSource source{
      .file = file, .grid = grid_of(region), .show_progress = show_progress, .mends = false};
  add_from_log(log, since);
  reached("changes.searched_log");
  for_each_changed_group(
      source, [&] { return log.catch_up_with_roots(), newest_root(region); }, since,
      [&](uint32_t group, uint64_t pages) {
        for (const uint32_t index : indexes_of(pages)) add(source.grid.first_page(group) + index);
      });
}

void ChangedPages::add_from_log(const Log& log, LogPosition since) {
  const Region& region = log.region();
  platform::expect_faults();
  since = std::max(since, log.reset().horizon_position());
  const uint32_t buckets = std::min(region.header().index_buckets, region->buckets_used.load());
  Buffer buffer;
  for (uint32_t index = 0; index < buckets; ++index) {
    if (region.bucket(index).key() < since) continue;
    const Bucket bucket = load_bucket(region, index);
    add(bucket.newest.page);
    if (!bucket.has_neighbours) continue;
    try {
      buffer.clear();
      const Entry entry = log.read_entry(bucket.newest, buffer);
      for (size_t neighbour = 0; neighbour < entry.header.neighbours; ++neighbour) {
        if (const Link link = entry.neighbour(buffer, neighbour); link.position >= since) add(link.page);
      }
    } catch (const Overtaken&) {
      reached("changes.overtaken");  // and so have its neighbours been, which are older
    }
  }
}

void ChangedPages::add(PageId id) {
  if (id / pages_per_word >= words_.size()) words_.resize(id / pages_per_word + 1);
  words_[id / pages_per_word] |= page_bit(id % pages_per_word);
}

bool ChangedPages::has(PageId id) const {
  return id / pages_per_word < words_.size() &&
         (words_[id / pages_per_word] & page_bit(id % pages_per_word)) != 0;
}

std::optional<PageId> ChangedPages::first_from(PageId id) const {
  for (uint64_t next = id; next / pages_per_word < words_.size(); next = round_up(next + 1, pages_per_word)) {
    if (const uint64_t ahead = words_[next / pages_per_word] >> next % pages_per_word; ahead != 0)
      return next + std::countr_zero(ahead);
  }
  return std::nullopt;
}

}  // namespace wharf
