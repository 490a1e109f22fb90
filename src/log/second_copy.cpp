#include "log/second_copy.h"

#include "base/fail.h"
#include "log/tear.h"
#include "platform/process.h"

namespace wharf {
namespace {

// No opening, of any release, is longer than a sector. parse_record wants a byte after it.
using FirstSector = std::array<char, disk_sector_bytes + 1>;

FirstSector read_first_sector(const platform::File& file, uint64_t offset) {
  FirstSector bytes{};
  file.read(offset, MutableBytes(bytes).first(disk_sector_bytes));
  return bytes;
}

std::optional<SegmentHeader> parse_header(const FirstSector& bytes, uint32_t segment) {
  SegmentHeader header{segment, load<RecordHeader>(bytes.data()),
                       load<Opening>(&bytes[sizeof(RecordHeader)])};
  if (!parse_record(bytes, start_of(generation_of(header.record.position)), header.opening.salt))
    return std::nullopt;
  const uint32_t features = header.opening.features;
  const size_t least = opening_record_bytes + trailer_bytes_under(features);
  if ((features & old_sectors_feature) != 0 && header.record.bytes > least)
    append_sums(header.sums, ByteSpan(bytes).subspan(opening_record_bytes, header.record.bytes - least));
  const size_t trailer = opening_record_bytes + header.sums.size() * sizeof(SectorSum);
  if ((features & node_feature) == 0) return header;
  header.node = load<NodeTrailer>(&bytes[trailer]);
  if ((features & uptime_feature) != 0)
    header.dated = load<UptimeTrailer>(&bytes[trailer + sizeof(NodeTrailer)]);
  return header;
}

// How much of these bytes it takes to tell whether they start with the record for `position`.
uint64_t bytes_that_decide(ByteSpan bytes, LogPosition position) {
  RecordHeader next{};
  std::memcpy(&next, bytes.data(), std::min(sizeof next, bytes.size()));
  return next.position == position ? std::max<uint64_t>(sizeof next, next.bytes)
                                   : offsetof(RecordHeader, position) + sizeof position;
}

}  // namespace

std::string SegmentHeader::bytes() const {
  std::string bytes = pack(record, opening);
  for (const SectorSum sum : sums) bytes += pack(sum);
  return bytes + (node ? pack(*node) : "") + (dated ? pack(*dated) : "");
}

bool has_header_at(const platform::File& file, uint64_t offset) {
  return parse_header(read_first_sector(file, offset), 0).has_value();
}

std::optional<SegmentHeader> read_segment_header(const platform::File& file, uint32_t segment,
                                                 uint32_t segment_bytes, uint32_t copy) {
  return parse_header(read_first_sector(file, segment_offset(segment, segment_bytes, copy)), segment);
}

SegmentStart::SegmentStart(const platform::File& file, uint32_t segment, uint32_t segment_bytes,
                           std::optional<Generation> enough) {
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    const uint64_t offset = segment_offset(segment, segment_bytes, copy);
    FirstSector bytes{};
    if (auto error = caught([&] { bytes = read_first_sector(file, offset); }, Errc::io)) {
      failure = std::move(error);
      unread.push_back(offset);
    }
    const std::optional<SegmentHeader> found = parse_header(bytes, segment);
    if (!found && !all_zeros(bytes)) (has_end_mark(bytes) ? marked : garbled).push_back(offset);
    if (!found) continue;
    if (!header || found->record.position > header->record.position) {
      header = found;
      copies_with_header = 0;
    }
    if (found->record.checksum == header->record.checksum) ++copies_with_header;
    if (generation_of(found->record.position) == enough) return;
  }
}

// Or each process that has had a turn at sweeping would keep a segment's worth of memory.
SegmentReader::~SegmentReader() {
  for (Copy& copy : copies_) platform::forget_memory(copy.bytes.data(), copy.read_to - begin_);
}

void SegmentReader::move_to(uint32_t segment, uint32_t begin_offset, uint32_t end_offset) {
  segment_ = segment;
  end_ = std::min(end_offset, segment_bytes_);
  begin_ = std::min(begin_offset, end_);
  for (Copy& copy : copies_) {
    copy.bytes.clear();
    copy.bad_blocks.clear();
    copy.read_to = begin_;
  }
}

// A stretch that runs to the segment's end is read as it is needed, since a young log has little there but holes.
ByteSpan SegmentReader::bytes_from(uint32_t copy, uint32_t offset, uint64_t wanted) {
  constexpr uint32_t first_read_bytes = 32 << 10;
  Copy& own = copies_[copy];
  // parse_record wants a byte of the segment after each record. That is not read, since its block may be a bad one.
  if (own.bytes.size() == 0) own.bytes.extend(end_ - begin_ + 1).back() = 0;
  if (const uint64_t needed = std::min<uint64_t>(offset + wanted, end_); needed > own.read_to) {
    const uint64_t ahead =
        end_ < segment_bytes_ ? end_ : needed + std::max(first_read_bytes, own.read_to - begin_);
    const uint32_t to = std::min<uint64_t>(round_up(ahead, cache_page_bytes), end_);
    const BadBlocks bad =
        read_around_bad_blocks(file_, file_offset(copy, own.read_to),
                               own.bytes.span().subspan(own.read_to - begin_, to - own.read_to));
    own.bad_blocks.insert(own.bad_blocks.end(), bad.begin(), bad.end());
    own.read_to = to;
  }
  const ByteSpan known =
      own.bytes.span().first(own.read_to - begin_ + (own.read_to == end_ && end_ < segment_bytes_ ? 1 : 0));
  return known.subspan(std::min<size_t>(offset - begin_, known.size()));
}

ByteSpan SegmentReader::bytes_for(uint32_t copy, LogPosition position) {
  const uint32_t offset = offset_of(position);
  return bytes_from(copy, offset,
                    bytes_that_decide(bytes_from(copy, offset, sizeof(RecordHeader)), position) + 1);
}

bool SegmentReader::has_bad_block(uint32_t copy, uint32_t offset, uint64_t bytes) const {
  const uint64_t begin = file_offset(copy, offset);
  return std::ranges::any_of(copies_[copy].bad_blocks, [&](platform::ByteRange bad) {
    return bad.end() > begin && bad.offset < begin + bytes;
  });
}

std::optional<StoredRecord> SegmentReader::record_at(LogPosition position, uint64_t salt) {
  const uint32_t offset = offset_of(position);
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    const ByteSpan rest = bytes_for(copy, position);
    const std::optional<RecordHeader> header = parse_record(rest, position, salt);
    if (!header) continue;
    StoredRecord record{*header, rest.first(header->bytes), file_offset(copy, offset),
                        StoredRecord::Other::no_fault_seen};
    if (copy == 0 && second_copy_ == SecondCopy::if_needed) return record;
    const uint32_t other = 1 - copy;
    if (std::memcmp(rest.data(), bytes_from(other, offset, header->bytes).data(), header->bytes) != 0)
      record.other = StoredRecord::Other::differs;
    if (has_bad_block(other, offset, header->bytes)) record.other = StoredRecord::Other::unreadable;
    return record;
  }
  return std::nullopt;
}

LogPosition SegmentReader::walk(LogPosition from, LogPosition stop, uint64_t salt, const Visit& visit) {
  while (from < stop) {
    const std::optional<StoredRecord> record = record_at(from, salt);
    if (!record) break;
    visit(*record);
    from = record->header.end();
  }
  return from;
}

std::vector<uint64_t> SegmentReader::unread_at(LogPosition position) {
  const uint32_t offset = offset_of(position);
  std::vector<uint64_t> unread;
  for (uint32_t copy = 0; copy < log_copies && offset + sizeof(RecordHeader) < segment_bytes_; ++copy) {
    const uint64_t bytes = bytes_that_decide(bytes_for(copy, position), position);
    if (has_bad_block(copy, offset, bytes)) unread.push_back(file_offset(copy, offset));
  }
  return unread;
}

bool SegmentReader::any_header(uint32_t from_offset, const std::function<bool(const RecordHeader&)>& test) {
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    const uint64_t stored =
        file_.bytes_before_last_hole(file_offset(copy, from_offset), end_ - std::min(end_, from_offset));
    if (stored == 0) continue;
    const ByteSpan bytes = bytes_from(copy, from_offset, stored + sizeof(RecordHeader));
    for (uint32_t at = 0; at + sizeof(RecordHeader) <= bytes.size(); at += 8) {
      const auto position = load<LogPosition>(&bytes[at + offsetof(RecordHeader, position)]);
      if (offset_of(position) == from_offset + at && test(load<RecordHeader>(&bytes[at]))) return true;
    }
  }
  return false;
}

}  // namespace wharf
