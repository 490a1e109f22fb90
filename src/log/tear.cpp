#include "log/tear.h"

namespace wharf {
namespace {

// Nullopt if the record that has the rest of them is lost too, which only a checkpoint can have outlived.
std::optional<std::vector<SectorSum>> read_sums(SegmentReader& reader, const SegmentHeader& generation,
                                                LogPosition end) {
  std::vector<SectorSum> sums = generation.sums;
  if (sums.size() < opening_sums_max(reader.segment_bytes())) return sums;
  for (LogPosition at = generation.record.end(); at < end;) {
    const std::optional<StoredRecord> record = reader.record_at(at, generation.opening.salt);
    if (!record) return std::nullopt;
    if (record->header.kind == RecordKind::old_sectors) {
      append_sums(sums, record->bytes.subspan(sizeof(RecordHeader)));
      break;
    }
    at = record->header.end();
  }
  return sums;
}

// One copy of what follows the end.
class End {
 public:
  End(SegmentReader& reader, uint32_t copy, std::span<const SectorSum> sums, LogPosition end, uint64_t salt)
      : reader_(reader), copy_(copy), sums_(sums), end_(end), offset_(offset_of(end)), salt_(salt) {}

  bool is_marked() const { return has_end_mark(start()); }
  bool may_be_torn() const {
    const auto header = load<RecordHeader>(start().data());
    const uint32_t body = round_up(offset_ + sizeof header, disk_sector_bytes);
    if (count_old(offset_, body) != 0 || ends_generation()) return true;
    if (header.position != end_ || header.bytes % 8 != 0 || header.bytes >= reader_.segment_bytes() - offset_)
      return false;
    const uint32_t record_end = offset_ + header.bytes;
    const uint32_t unchanged =
        header.kind == RecordKind::padding ? count_old(body, record_end, Count::blank) : header.unchanged;
    return count_old(body, record_end) > unchanged && !has_record_before(record_end);
  }

 private:
  enum class Count { all, blank };

  ByteSpan start() const { return reader_.bytes_at(copy_, offset_, sizeof(RecordHeader)); }

  uint32_t count_old(uint32_t begin, uint32_t end, Count which = Count::all) const {
    uint32_t count = 0;
    for (size_t sector = begin / disk_sector_bytes; sector * disk_sector_bytes < end; ++sector) {
      const uint32_t offset = sector * disk_sector_bytes;
      const SectorSum sum = sum_of_sector(reader_.bytes_at(copy_, offset, disk_sector_bytes));
      if (sum == (sector < sums_.size() ? sums_[sector] : 0) && (which == Count::all || sum == 0) &&
          !reader_.has_bad_block(copy_, offset, disk_sector_bytes))
        ++count;
    }
    return count;
  }

  // The flush that begins the next generation fills this one's last block with zeros.
  bool ends_generation() const {
    const uint32_t block_end = round_up(offset_, log_block_bytes(reader_.segment_bytes()));
    for (uint32_t at = offset_, next; at < block_end; at = next) {
      next = round_up(at + 1, disk_sector_bytes);
      if (!all_zeros(reader_.bytes_at(copy_, at, next - at)) && count_old(at, next) == 0) return false;
    }
    return offset_ < block_end && !reader_.has_bad_block(copy_, offset_, block_end - offset_);
  }

  // It is then the size that is damaged, and the old sectors lie past the real end.
  bool has_record_before(uint32_t claimed_end) const {
    return reader_.any_header(offset_ + sizeof(RecordHeader), [&](const RecordHeader& seen) {
      return generation_of(seen.position) == generation_of(end_) && offset_of(seen.position) < claimed_end &&
             reader_.record_at(seen.position, salt_);
    });
  }

  SegmentReader& reader_;
  uint32_t copy_;
  std::span<const SectorSum> sums_;
  LogPosition end_;
  uint32_t offset_;
  uint64_t salt_;
};

}  // namespace

DamagedEnds find_damaged_ends(SegmentReader& reader, const SegmentHeader& generation, LogPosition end) {
  if ((generation.opening.features & old_sectors_feature) == 0 ||
      offset_of(end) + sizeof(RecordHeader) >= reader.segment_bytes())
    return {};
  if (!reader.is_at(generation.segment)) reader.move_to(generation.segment);
  const std::optional<std::vector<SectorSum>> sums = read_sums(reader, generation, end);
  DamagedEnds damaged;
  for (uint32_t copy = 0; copy < log_copies && sums; ++copy) {
    const End own(reader, copy, *sums, end, generation.opening.salt);
    damaged.marked[copy] = own.is_marked();
    damaged.unexplained[copy] = !own.is_marked() && !own.may_be_torn();
  }
  return damaged;
}

}  // namespace wharf
