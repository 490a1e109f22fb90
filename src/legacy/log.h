// A log of format 1 or 2 that nobody is writing. It is followed as that format's recovery did.
//
// The formats have the same records and entries. They differ in the bodies of openings and reset records, and only
// format 1 has carried pages, and only format 2 trailers.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "legacy/header.h"
#include "log/bad_blocks.h"
#include "shared/generation.h"
#include "store/version.h"

namespace wharf::legacy {

class Log {
 public:
  static platform::Path path_beside(const platform::File& main, uint32_t format);
  // Reads the segments' openings in whatever has the log's name. Nullopt if nothing has.
  static std::optional<Log> open(const platform::File& main, const Header& header);
  // If `header` has no database id, every segment counts as the database's own.
  Log(platform::File file, const Header& header);

  const platform::File& file() const { return file_; }
  bool has_own_segments() const { return !segments_.empty(); }
  bool has_foreign_segments() const { return has_foreign_segments_; }
  bool may_hide_commits() const { return may_hide_commits_; }  // in blocks that could not be read
  Generation highest_generation() const { return highest_generation_; }
  uint64_t fingerprint() const { return fingerprint_; }  // which changes if any session goes on with this log
  // For a closed main file: whether this log may hold commits that it lacks.
  bool may_hold_more_than(const Header& header) const;

  // Finds the commits of a main file that was whole up to `floor`. False if this is not that file's log.
  bool follow(LogPosition floor, uint32_t tag);

  // The rest is for after follow().
  LogPosition start() const { return start_; }
  LogPosition horizon() const { return horizon_.position; }  // the highest that the log names
  LogPosition end() const { return end_; }
  const RootRef& newest_root() const { return newest_root_; }  // its serial is 0 if the log names none
  bool is_damaged() const { return damaged_; }                 // before commits that were durable
  bool is_cut_short(const Header& header) const;
  PageId page_limit() const { return page_limit_; }
  // The positions of each page's entries, in order.
  const std::map<PageId, std::vector<LogPosition>>& changes() const { return changes_; }

  // Makes the disk hold the last records, which may be in the page cache alone. After a failed write-back that takes
  // writing them again. Without the right to, that is Errc::io.
  void make_durable() const;

  // These two are thread-safe.

  // False unless the last checkpoint put the page here, in place of the main file.
  bool read_carried(PageId id, MutableBytes page) const;
  // The page's changes in [from, to), from the last whole one on. Nullopt if one of them no longer reads as it did.
  std::optional<Versions> versions_of(PageId id, LogPosition from, LogPosition to = last_position) const;

 private:
  struct Record {
    enum Kind : uint16_t { opening = 1, commit = 2, reset_of_format_2 = 3, reset_of_format_1 = 5 };
    uint64_t checksum;
    LogPosition position, previous_end, durable;
    uint32_t bytes;
    Kind kind;
    uint16_t time_low;
    uint32_t time_high, unused;
  };
  struct Horizon {
    LogPosition position, carry_list;
  };
  struct Segment : Record {
    uint64_t offset;
    uint64_t database_id, salt, previous_salt;
    Horizon horizon;

    bool is_of(uint32_t tag) const { return tag == 0 || tag == (salt & UINT32_MAX) || tag == salt >> 32; }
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
    uint64_t bytes() const { return round_up(delta_offset() + delta_bytes, 8); }
  };
  struct TailRecord {
    LogPosition end;
    uint64_t file_offset;
    std::vector<char> bytes;
  };

  static std::optional<Record> parse_record(ByteSpan bytes, LogPosition position, uint64_t salt);
  std::optional<Segment> read_opening(uint64_t offset);
  uint64_t find_segment_bytes(uint32_t page_bytes);
  std::vector<char> read_segment(uint64_t offset);
  std::optional<Version> read_entry(LogPosition position) const;

  const Segment* successor_of(Generation generation) const;
  void follow_segment(const Segment& segment, LogPosition stop);
  void note_stop(const Segment& segment, ByteSpan rest);
  void index_record(const Record& record, ByteSpan bytes);
  void index_commit(const Record& record, ByteSpan bytes);
  void index_carried();
  bool shows_more_was_durable(uint64_t offset, Generation generation, uint64_t salt);

  platform::File file_;
  uint32_t format_;
  bool may_hide_commits_ = false;  // before the next, whose search may set it
  uint64_t segment_bytes_;
  std::map<Generation, Segment> segments_;
  std::vector<uint64_t> without_opening_;  // the offsets of the other segments
  bool has_foreign_segments_ = false;
  Generation highest_generation_ = 0;
  uint64_t fingerprint_ = 0;
  BadBlocks bad_blocks_;  // of the segment that was read last

  LogPosition start_{};
  Horizon horizon_{};
  LogPosition end_{};
  LogPosition durable_{};        // as far as the records prove
  std::deque<TailRecord> tail_;  // the records after that
  uint64_t needed_bytes_ = 0;    // a shorter file may have lost records after the end
  RootRef newest_root_;
  bool damaged_ = false;
  PageId page_limit_ = 0;
  std::map<PageId, std::vector<LogPosition>> changes_;
  std::map<PageId, LogPosition> carried_;
};

}  // namespace wharf::legacy
