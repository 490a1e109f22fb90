#include "log/twin.h"

#include "base/fail.h"

namespace wharf {
namespace {

std::optional<SegmentHeader> read_header_at(const platform::File& file, uint64_t offset, uint32_t segment) {
  std::array<char, disk_sector_bytes + 1> bytes{};  // no opening, of any release, is longer than a sector
  file.read(offset, MutableBytes(bytes).first(disk_sector_bytes));
  SegmentHeader header{segment, load<RecordHeader>(bytes.data()),
                       load<Opening>(&bytes[sizeof(RecordHeader)])};
  if ((header.opening.features & node_feature) != 0)
    header.node = load<NodeTrailer>(&bytes[opening_record_bytes]);
  const bool intact =
      parse_record(bytes, start_of(generation_of(header.record.position)), header.opening.salt).has_value();
  return intact ? std::optional(header) : std::nullopt;
}

// How much of these bytes it takes to tell whether they start with the record for `position`.
uint64_t bytes_that_decide(ByteSpan bytes, LogPosition position) {
  RecordHeader next{};
  std::memcpy(&next, bytes.data(), std::min(sizeof next, bytes.size()));
  return next.position == position ? std::max<uint64_t>(sizeof next, next.bytes)
                                   : offsetof(RecordHeader, position) + sizeof position;
}

}  // namespace

bool has_header_at(const platform::File& file, uint64_t offset) {
  return read_header_at(file, offset, 0).has_value();
}

std::optional<SegmentHeader> read_segment_header(const platform::File& file, uint32_t segment,
                                                 uint32_t segment_bytes, uint32_t copy) {
  return read_header_at(file, segment_offset(segment, segment_bytes, copy), segment);
}

SegmentStart::SegmentStart(const platform::File& file, uint32_t segment, uint32_t segment_bytes,
                           std::optional<Generation> enough) {
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    std::optional<SegmentHeader> found;
    if (auto error =
            caught([&] { found = read_segment_header(file, segment, segment_bytes, copy); }, Errc::io)) {
      failure = std::move(error);
      unread.push_back(segment_offset(segment, segment_bytes, copy));
    }
    if (!found) continue;
    if (!header || found->record.position > header->record.position) {
      header = found;
      copies_with_header = 0;
    }
    if (found->record.checksum == header->record.checksum) ++copies_with_header;
    if (generation_of(found->record.position) == enough) return;
  }
}

void SegmentReader::move_to(uint32_t segment, uint32_t begin_offset, uint32_t end_offset) {
  segment_ = segment;
  end_ = std::min(end_offset, segment_bytes_);
  begin_ = std::min(begin_offset, end_);
  for (Copy& copy : copies_) copy.is_read = false;
}

ByteSpan SegmentReader::bytes_from(uint32_t copy, uint32_t offset) {
  Copy& own = copies_[copy];
  if (!own.is_read) {
    own.bytes.clear();
    // parse_record wants a byte of the segment after each record. That is not read, since its block may be a bad one.
    const MutableBytes bytes = own.bytes.extend(end_ - begin_ + 1);
    bytes.back() = 0;
    own.bad_blocks = read_around_bad_blocks(file_, file_offset(copy, begin_), bytes.first(end_ - begin_));
    if (end_ == segment_bytes_) own.bytes.shrink_to(end_ - begin_);
    own.is_read = true;
  }
  return own.bytes.span().subspan(std::min<size_t>(offset - begin_, own.bytes.size()));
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
    const ByteSpan rest = bytes_from(copy, offset);
    const std::optional<RecordHeader> header = parse_record(rest, position, salt);
    if (!header) continue;
    StoredRecord record{*header, rest.first(header->bytes), file_offset(copy, offset),
                        StoredRecord::Other::no_fault_seen};
    if (copy == 0 && twin_ == Twin::if_needed) return record;
    const uint32_t other = 1 - copy;
    if (std::memcmp(rest.data(), bytes_from(other, offset).data(), header->bytes) != 0)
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
    const uint64_t bytes = bytes_that_decide(bytes_from(copy, offset), position);
    if (has_bad_block(copy, offset, bytes)) unread.push_back(file_offset(copy, offset));
  }
  return unread;
}

bool SegmentReader::any_header(uint32_t from_offset, const std::function<bool(const RecordHeader&)>& test) {
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    const ByteSpan bytes = bytes_from(copy, from_offset);
    for (uint32_t at = 0; at + sizeof(RecordHeader) <= bytes.size(); at += 8) {
      const auto position = load<LogPosition>(&bytes[at + offsetof(RecordHeader, position)]);
      if (offset_of(position) == from_offset + at && test(load<RecordHeader>(&bytes[at]))) return true;
    }
  }
  return false;
}

}  // namespace wharf
