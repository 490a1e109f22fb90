// Takes a checkpoint around paused checkpointers.
//
// One that announced pages for an earlier plan may write them at any time, with older images. So those
// pages are not written. Their images go into the log, each in a record of its own, and a last record
// lists them. The new horizon names that list, and readers then take those images in place of the main
// file's.
#pragma once

#include "checkpoint/plan.h"
#include "log/appender.h"

namespace wharf {

// Consecutive pages of the main file.
struct PageRun {
  PageId first = 0;
  uint32_t count = 0;

  bool overlaps(PageRun other) const {
    return first < uint64_t{other.first} + other.count && other.first < uint64_t{first} + count;
  }

  // As Slot::pages holds it.
  static PageRun unpack(uint64_t word) {
    return {static_cast<PageId>(word >> 32), static_cast<uint32_t>(word)};
  }
  uint64_t pack() const { return uint64_t{first} << 32 | count; }
};

// Whether any live checkpointer has announced one of those pages, and so may write it at any moment.
bool any_announced(const Region& region, PageRun pages = {0, UINT32_MAX});

// Its calls that read or append to the log may throw Overtaken.
class Carrier {
 public:
  Carrier(const Log& log, Appender& appender, PageBuilder& versions);

  // Notes what is announced for earlier plans. Whoever announces for one later fails its recheck.
  void begin(Horizon horizon, LogPosition next_horizon);
  bool must_carry(PageId id) const;
  // Errc::no_space if one record could not list what is kept and what must be carried of `pages`.
  void check_room_for(std::span<const PageId> pages) const;

  void keep(PageId id, LogPosition image) { links_.push_back({image, 0, id}); }  // that is in the log already
  void carry(PageId id, ByteSpan image, const Deadline& deadline);
  bool empty() const { return links_.empty(); }

  // Makes the images and their list durable, and returns the list's position, or 0 if there are none.
  LogPosition finish(const Deadline& deadline);

 private:
  std::optional<LogPosition> find_image(PageId id, ByteSpan image, const Deadline& deadline);
  LogPosition append_entry(RecordKind kind, PageId id, ByteSpan payload, const Deadline& deadline);

  const Log& log_;
  const Region& region_;
  Appender& appender_;
  PageBuilder& builder_;
  Horizon horizon_;
  LogPosition next_horizon_{};
  std::vector<PageRun> announced_;
  std::vector<Link> links_;
};

}  // namespace wharf
