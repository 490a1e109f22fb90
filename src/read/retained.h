// Old versions of pages, kept for snapshots that a checkpoint has passed.
//
// Before a checkpoint overwrites a page, it writes each version that some snapshot sees to the "-retained"
// file, as a delta from the next newer one, and links the chain from the new page's header. So there is no
// index to share, and the cost does not grow with the number of snapshots that see the same version.
//
// Records never change and are never synced. Each says up to which snapshot it is right and carries the
// resulting page's checksum, so a link into reused space gives an error, never a wrong page. Space comes
// in extents, tagged with the target of the checkpoint that filled them, and free once no snapshot is older.
#pragma once

#include "base/buffer.h"
#include "base/page_image.h"
#include "shared/block_pool.h"

namespace wharf {

using RetainedAt = uint32_t;  // an offset in units of 16 bytes; 0 is none

struct RetainedHeader {
  uint64_t checksum;  // of the rest of the record, seeded with the page's number
  uint64_t page_checksum;
  LogPosition stamp;
  LogPosition seen_until;  // snapshots after `stamp`, up to and including this one, see this version
  RetainedAt older;
  uint32_t delta_bytes;
};

inline uint32_t retained_extent_bytes(const Region& region) {
  return region.header().segment_bytes / 4;
}

class RetainedReader {
 public:
  explicit RetainedReader(const platform::File& file) : file_(file) {}

  // Turns `page` into the version before it, using the record that its header links to.
  // Nullopt if there is no such record, and `page` is then spoiled.
  std::optional<RetainedHeader> step_back(PageId id, MutableBytes page);

 private:
  const platform::File& file_;
  Buffer record_;
};

// The snapshots that a checkpoint of `target` must serve, newest first.
std::vector<LogPosition> snapshots_before(const Region& region, LogPosition target);

// For the first opener. After a crash the file may hold gigabytes, which are slow to cut off, so they become
// free extents. No snapshot of the new session is old enough to accept a record in them.
void inherit_retained(const Region& region, const platform::File& file, bool after_crash);

// Gives the disk space of one free extent back, if more than `keep` have some.
bool trim_retained(const Region& region, const platform::File& file, Slot& slot, uint32_t keep);

class RetainedWriter {
 public:
  RetainedWriter(const Region& region, const platform::File& file, Slot& slot);

  void begin(LogPosition target);
  void end() { extent_.reset(); }

  // Looks again at which snapshots are still open.
  void refresh() { snapshots_ = snapshots_before(region_, target_); }
  const std::vector<LogPosition>& snapshots() const { return snapshots_; }

  // Keeps `page`, whose own header links on. It is stored as a delta from `newer` or, if that is empty,
  // whole. Out of space, the oldest snapshots expire; it returns 0 once none is left.
  RetainedAt keep(ByteSpan page, ByteSpan newer, LogPosition seen_until);
  void flush();  // before any page that links to what was kept is written

 private:
  bool take_extent();
  void expire_up_to(LogPosition snapshot);

  const Region& region_;
  const platform::File& file_;
  Slot& slot_;
  BlockPool pool_;
  uint32_t extent_bytes_;
  LogPosition target_{};
  std::vector<LogPosition> snapshots_;
  std::optional<Announcement> extent_;
  uint64_t flushed_offset_ = 0;  // where `pending_` goes
  uint64_t extent_end_ = 0;
  Buffer pending_;
  Buffer record_;
};

}  // namespace wharf
