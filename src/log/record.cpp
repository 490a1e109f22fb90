#include "log/record.h"

#include "log/root_ref.h"

namespace wharf {

std::optional<RecordHeader> parse_record(ByteSpan bytes, LogPosition position, uint64_t salt) {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load<RecordHeader>(bytes.data());
  if (header.position != position || header.bytes < sizeof header || header.bytes % 8 != 0 ||
      header.bytes >= bytes.size()) {  // no record reaches its segment's last byte
    return std::nullopt;
  }
  if (!is_sealed(bytes.first(header.bytes), salt)) return std::nullopt;
  return header;
}

std::optional<SegmentHeader> read_segment_header(const platform::File& file, uint32_t segment,
                                                 uint32_t segment_bytes) {
  std::array<char, opening_record_bytes + 1> bytes{};
  file.read(uint64_t{segment} * segment_bytes, bytes);
  const SegmentHeader header{segment, load<RecordHeader>(bytes.data()),
                             load<Opening>(&bytes[sizeof(RecordHeader)])};
  const bool intact =
      header.record.kind == RecordKind::opening && header.record.bytes == opening_record_bytes &&
      header.record.previous_end < header.record.position &&
      std::has_single_bit(header.opening.index_buckets) && header.opening.index_buckets <= UINT32_MAX &&
      parse_record(bytes, start_of(generation_of(header.record.position)), header.opening.salt);
  return intact ? std::optional(header) : std::nullopt;
}

bool is_well_formed(ByteSpan record) {
  const auto header = load<RecordHeader>(record.data());
  if (header.kind != RecordKind::commit && header.kind != RecordKind::carry_list) return true;
  bool sound = true;
  for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
    const LogPosition position = header.position + offset;
    sound = sound && offset + entry.bytes() <= record.size() && entry.previous.position < position &&
            entry.base < position;
    const uint64_t links_end =
        entry.delta_offset() + (header.kind == RecordKind::carry_list ? entry.delta_bytes : 0);
    for (uint64_t at = sizeof entry; sound && at + sizeof(Link) <= links_end; at += sizeof(Link)) {
      sound = load<Link>(&record[offset + at]).position < position;
    }
  });
  return sound;
}

void index_record(const Region& region, ByteSpan record, StagedAt staged) {
  const auto header = load<RecordHeader>(record.data());
  if (header.kind == RecordKind::reset && record.size() == sizeof header + sizeof(RootReset))
    install_root(region, load<RootReset>(&record[sizeof header]).root, header.end());
  if (header.kind != RecordKind::commit) return;
  for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
    install_bucket(region,
                   {{header.position + offset, staged + offset / 8, entry.page()}, entry.neighbours != 0});
  });
}

}  // namespace wharf
