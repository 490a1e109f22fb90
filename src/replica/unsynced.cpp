#include "replica/unsynced.h"

#include "base/hooks.h"

namespace wharf::replica {

// It walks back from the head, as a flusher does. A staging buffer is reused only once its record is durable, so each copy
// is checked after it is made.
LogPosition UnsyncedRecords::copy(const Region& region, LogPosition after, Head head) {
  bytes_.clear();
  offsets_.clear();
  LogPosition end = head.end();
  const auto is_staged = [&] { return region->flush.durable.load() < end; };
  for (StagedAt at = head.last_record(); end > after && is_staged();) {
    RecordHeader header{};
    platform::copy_shared(&header, region.staging(at), sizeof header);
    if (!is_staged()) break;
    if (header.position < after) return after;  // only its padding is new
    reached("replica.copies_staged");
    const size_t offset = bytes_.size();
    platform::copy_shared(bytes_.extend(header.bytes).data(), region.staging(at), header.bytes);
    if (!is_staged()) break;
    offsets_.push_back(offset);
    at = header.previous_staged;
    end = header.kind == RecordKind::opening
              ? load<Opening>(bytes_.data() + offset + sizeof header).previous_end
              : header.position;
  }
  return end;
}

void UnsyncedRecords::for_each(const std::function<void(ByteSpan)>& visit) {
  for (auto offset = offsets_.rbegin(); offset != offsets_.rend(); ++offset)
    visit(bytes_.span().subspan(*offset, load<RecordHeader>(bytes_.data() + *offset).bytes));
}

}  // namespace wharf::replica
