// A log of format 1 that nobody is writing. It is followed as that format's recovery did, and never changed.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "base/buffer.h"
#include "base/page.h"
#include "legacy/format1/header.h"
#include "shared/generation.h"

namespace wharf::format1 {

enum class IfUnreadable { fail, pass_over };  // a block that is passed over reads as zeros

class Log {
 public:
  // Reads the segments' openings. With no `header`, every segment counts as the database's own.
  Log(platform::File file, uint32_t page_bytes, const std::optional<Header>& header,
      IfUnreadable if_unreadable = IfUnreadable::fail);

  const platform::File& file() const { return file_; }
  bool has_own_segments() const { return !segments_.empty(); }
  bool has_foreign_segments() const { return has_foreign_segments_; }
  bool has_bad_blocks() const { return has_bad_blocks_; }  // among those read so far
  Generation highest_generation() const { return highest_generation_; }
  // For a closed main file: whether this log may hold commits that it lacks.
  bool may_hold_more_than(const Header& header) const;

  // Finds the commits of a main file that was whole up to `floor`. False if this is not that file's log.
  bool follow(LogPosition floor, uint32_t tag);

  // The rest is for after follow().
  LogPosition horizon() const { return horizon_.position; }
  LogPosition end() const { return end_; }
  bool is_damaged() const { return damaged_; }  // before commits that were durable
  bool lacks_part_of_segment(Generation generation) const;
  PageId page_limit() const { return page_limit_; }
  size_t changed_pages() const { return changes_.size(); }

  // False unless the last checkpoint put the page here, in place of the main file.
  bool read_carried(PageId id, MutableBytes page) const;
  // Applies the page's changes, if it has any. The caller verifies the result.
  void apply_changes(PageId id, MutableBytes page) const;

 private:
  struct Record {
    enum Kind : uint32_t { opening = 1, commit, carry, carry_list, reset };
    uint64_t checksum;
    LogPosition position, previous_end, durable;
    uint32_t bytes;
    Kind kind;
    uint64_t unused;
  };
  struct Horizon {
    LogPosition position, carry_list;
  };
  struct Opening : Record {
    uint64_t database_id;
    uint32_t tag, parent_tag;
    Horizon horizon;
    uint64_t index_buckets;

    uint64_t salt() const { return uint64_t{parent_tag} << 32 | tag; }
    bool is_of(uint32_t history) const { return history == 0 || history == tag || history == parent_tag; }
  };
  struct Segment : Opening {
    uint64_t offset;
  };
  struct Link {
    LogPosition position;
    uint32_t unused;
    PageId page;
  };
  struct Entry {
    uint64_t checksum;
    Link previous;
    LogPosition last_whole;
    uint64_t page_checksum;
    uint32_t delta_bytes;
    uint16_t neighbours, depth;

    uint64_t delta_offset() const { return sizeof(Entry) + neighbours * sizeof(Link); }
  };

  static std::optional<Record> parse_record(ByteSpan bytes, LogPosition position, uint64_t salt);
  void read_or_note(uint64_t offset, MutableBytes into);
  std::optional<Segment> read_opening(uint64_t offset);
  uint64_t find_segment_bytes(uint32_t page_bytes);
  std::vector<char> read_segment(uint64_t offset);
  Entry read_entry(LogPosition position, Buffer& delta) const;

  void follow_segment(const Segment& segment, LogPosition stop);
  void index_commit(const Record& record, ByteSpan bytes);
  void index_carried();
  bool shows_more_was_durable(uint64_t offset, uint64_t salt);

  platform::File file_;
  IfUnreadable if_unreadable_;
  bool has_bad_blocks_ = false;  // before the next, whose search may set it
  uint64_t segment_bytes_;
  std::map<Generation, Segment> segments_;
  std::vector<uint64_t> without_opening_;  // the offsets of the other segments
  bool has_foreign_segments_ = false;
  Generation highest_generation_ = 0;

  Horizon horizon_{};
  LogPosition end_{};
  bool damaged_ = false;
  PageId page_limit_ = 0;
  std::unordered_map<PageId, std::vector<LogPosition>> changes_;  // from the last whole one on
  std::unordered_map<PageId, LogPosition> carried_;
};

}  // namespace wharf::format1
