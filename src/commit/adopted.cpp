// A draft of another node's commit. Its deltas are logged again with this node's links, and no page is read.
#include "commit/draft.h"
#include "shared/page_alarms.h"

namespace wharf {

void Draft::adopt(std::span<const ForeignEntry> entries) {
  adopted_.assign(entries.begin(), entries.end());
  for (const ForeignEntry& entry : adopted_) {
    if (entry.is_whole) created_.push_back(entry.page);
  }
  // As in Draft::encode. This node's index may have another size than the sender's.
  std::ranges::sort(adopted_, {}, [&](const ForeignEntry& entry) { return rank_of(entry.page); });
}

void Draft::encode_adopted(Buffer& record, LogPosition position, StagedAt staged) {
  for (const ForeignEntry& foreign : adopted_) {
    show_progress();
    const size_t offset = record.size();
    EntryHeader entry{};
    find_links(foreign.page, log_.reset().horizon_position(), record, position, entry);
    const Lineage lineage = find_lineage({}, entry.previous);
    entry.base = lineage.base;
    entry.depth = foreign.is_whole ? 0 : std::min<uint32_t>(lineage.depth, UINT16_MAX);
    entry.page_checksum =
        PageChange(page_bytes()).checksum_after(foreign.page_checksum, foreign.stamp, position + offset);
    put_entry(entry, foreign.delta, record, position, staged);
  }
}

void Draft::end_adopted(bool was_ordered) noexcept {
  for (const ForeignEntry& entry : adopted_) {
    if (was_ordered) ring_alarm(region_, entry.page);
  }
  adopted_.clear();
}

}  // namespace wharf
