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
  const uint32_t mask = region_.header().index_buckets - 1;
  std::ranges::sort(adopted_, {},
                    [&](const ForeignEntry& entry) { return std::pair(entry.page & mask, entry.page); });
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
    entry.delta_bytes = foreign.delta.size();
    entry.page_checksum = restamper().checksum_after(foreign.page_checksum, foreign.stamp, position + offset);

    const MutableBytes bytes = record.extend(entry.bytes());
    store(&bytes[bytes.size() - 8], uint64_t{0});
    store(bytes.data(), entry);
    for (size_t index = 0; index < neighbours_.size(); ++index)
      store(&bytes[sizeof entry + index * sizeof(Link)], neighbours_[index]);
    std::copy(foreign.delta.begin(), foreign.delta.end(), bytes.data() + entry.delta_offset());
    seal(bytes, number_of(position + offset));
    last_encoded_ = {{position + offset, static_cast<StagedAt>(staged + offset / 8), foreign.page},
                     entry.neighbours != 0};
  }
}

void Draft::end_adopted(bool was_ordered) noexcept {
  for (const ForeignEntry& entry : adopted_) {
    if (was_ordered) ring_alarm(region_, entry.page);
  }
  adopted_.clear();
}

}  // namespace wharf
