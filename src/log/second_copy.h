// The two copies of the log, and the one way to read records from them.
//
// Each segment is followed in the file by its *second copy*, which gets the same bytes at the same offsets under the same sync.
// A record counts if either copy is intact. So damage to one copy loses nothing, and need not be told from a torn write.
//
// Each flush ends with a padding record up to the end of a block. Otherwise the next flush would write that block again
// in both copies, and a power cut that garbled the blocks in flight would destroy commits that had been acknowledged.
#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/fail.h"
#include "log/bad_blocks.h"
#include "log/record.h"

namespace wharf {

inline constexpr uint32_t log_copies = 2;

// What a segment and its second copy take in the file.
constexpr uint64_t segment_stride(uint32_t segment_bytes) {
  return uint64_t{log_copies} * segment_bytes;
}

// Where a segment begins in the file if `copy` is 0, and where its second copy does if it is 1.
constexpr uint64_t segment_offset(uint32_t segment, uint32_t segment_bytes, uint32_t copy = 0) {
  return segment * segment_stride(segment_bytes) + uint64_t{copy} * segment_bytes;
}

// How much of a segment is used if it and its second copy may take only `allowed` bytes of the disk. The copies stay as far apart.
constexpr uint32_t usable_bytes(uint32_t segment_bytes, uint64_t allowed) {
  constexpr uint32_t parts = 8;
  const uint32_t part = segment_bytes / parts;
  return std::clamp<uint64_t>(allowed / log_copies / part, parts / 2, parts) * part;
}

// From a place in either copy to the same place in the other.
constexpr uint64_t other_copy(uint64_t file_offset, uint32_t segment_bytes) {
  return file_offset ^ segment_bytes;
}

// A flush writes whole blocks of this size. It is the disk's 4 KiB, except in segments of under 128 KiB, which must
// still have room for the roots of a checkpoint.
constexpr uint32_t log_block_bytes(uint32_t segment_bytes) {
  constexpr uint32_t blocks_min = 32;
  return std::min(cache_page_bytes, segment_bytes / blocks_min);
}

// Where a flush ends whose last record ends at `end`. A gap that is too small for a record is padded together with the
// next block. No record reaches a segment's last byte, so there the padding stops a word short, and then no other fits.
constexpr LogPosition padded_end(LogPosition end, uint32_t segment_bytes) {
  const uint64_t offset = offset_of(end), block = log_block_bytes(segment_bytes);
  if (offset % block == 0 || offset + sizeof(RecordHeader) >= segment_bytes) return end;
  return end +
         (std::min<uint64_t>(round_up(offset + sizeof(RecordHeader), block), segment_bytes - 8) - offset);
}

struct SegmentHeader {
  uint32_t segment;
  RecordHeader record;
  Opening opening;
  std::optional<NodeTrailer> node{};
  std::optional<UptimeTrailer> dated{};
  std::vector<SectorSum> sums{};

  std::string bytes() const;
};

// Whether an intact record starts a generation there, whatever the log's geometry. Throws if that cannot be read.
bool has_header_at(const platform::File& file, uint64_t offset);

// Nullopt unless that copy starts with an intact record, which may be one that this release does not know. Throws if
// it cannot be read.
std::optional<SegmentHeader> read_segment_header(const platform::File& file, uint32_t segment,
                                                 uint32_t segment_bytes, uint32_t copy);

// What the two copies of a segment start with.
struct SegmentStart {
  // It leaves the second copy unread if the first copy is of generation `enough`.
  SegmentStart(const platform::File& file, uint32_t segment, uint32_t segment_bytes,
               std::optional<Generation> enough = std::nullopt);

  std::optional<SegmentHeader> header;  // the newer: the other is left from the segment's last use
  uint32_t copies_with_header = 0;      // with that one
  // Where in the file a copy starts with what no write can have left, which is a header, zeros or an end mark (log/tear.h).
  std::vector<uint64_t> garbled;
  std::vector<uint64_t> marked;
  std::vector<uint64_t> unread;  // where in the file a copy could not be read
  std::optional<Error> failure;  // why
};

// An intact record, as a SegmentReader found it.
struct StoredRecord {
  RecordHeader header;
  ByteSpan bytes;        // these last until the reader moves
  uint64_t file_offset;  // of an intact copy
  // What is known of the other copy.
  enum class Other { no_fault_seen, differs, unreadable } other;
};

// Reads a stretch of one segment. Blocks that cannot be read, and what lies past the end of the file, are zeros.
class SegmentReader {
 public:
  enum class SecondCopy { if_needed, compared };
  using Visit = std::function<void(const StoredRecord&)>;

  SegmentReader(const platform::File& file, uint32_t segment_bytes, SecondCopy second_copy)
      : file_(file), segment_bytes_(segment_bytes), second_copy_(second_copy) {}
  SegmentReader(const SegmentReader&) = delete;
  SegmentReader& operator=(const SegmentReader&) = delete;
  ~SegmentReader();

  void move_to(uint32_t segment, uint32_t begin_offset, uint32_t end_offset);
  void move_to(uint32_t segment) { move_to(segment, 0, segment_bytes_); }
  uint32_t segment_bytes() const { return segment_bytes_; }
  bool is_at(uint32_t segment) const { return segment_ == segment && begin_ == 0 && end_ == segment_bytes_; }

  // The record that was written for `position`, if it lies within the stretch and either copy is intact.
  std::optional<StoredRecord> record_at(LogPosition position, uint64_t salt);
  // Visits the consecutive records from `from` up to `stop`, and returns where they end.
  LogPosition walk(LogPosition from, LogPosition stop, uint64_t salt, const Visit& visit);
  // Where in the file a copy may have a record for `position`, in blocks that cannot be read.
  std::vector<uint64_t> unread_at(LogPosition position);
  // Whether `test` holds for anything, in either copy, that names its own offset as a record's header does.
  bool any_header(uint32_t from_offset, const std::function<bool(const RecordHeader&)>& test);

  // These lie within the stretch, and the second is for bytes that have been read.
  ByteSpan bytes_at(uint32_t copy, uint32_t offset, uint32_t bytes) {
    return bytes_from(copy, offset, bytes).first(bytes);
  }
  bool has_bad_block(uint32_t copy, uint32_t offset, uint64_t bytes) const;

 private:
  struct Copy {
    Buffer bytes;
    BadBlocks bad_blocks;
    uint32_t read_to = 0;
  };

  ByteSpan bytes_from(uint32_t copy, uint32_t offset,
                      uint64_t wanted);                     // at least those, as far as the stretch goes
  ByteSpan bytes_for(uint32_t copy, LogPosition position);  // all that a record there would take
  uint64_t file_offset(uint32_t copy, uint32_t offset) const {
    return segment_offset(segment_, segment_bytes_, copy) + offset;
  }

  const platform::File& file_;
  uint32_t segment_bytes_;
  SecondCopy second_copy_;
  uint32_t segment_ = 0;
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  std::array<Copy, log_copies> copies_;
};

}  // namespace wharf
