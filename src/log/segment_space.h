// The disk space of the log's segments. A segment and its second copy always have the same, counted in bytes from their starts.
//
// *Allocated* bytes can be written on a full disk. *Zeroed* ones have also been written and synced once, and records go
// only there. The first write to a block changes the file's metadata, and ext4 can lose that change after a sync has
// confirmed it (journal/zeroed-log.md). A flush that changes no metadata is also two or three times quicker.
//
// Only a segment's *keeper* writes zeros, gives space back, or changes the count of zeroed bytes. It writes only past
// that count, where no record can be, and nobody replaces it while it lives. So it may be paused for any time. Others go on
// using the part that is zeroed, and then move to another segment. A keeper's direct writes can outlast it, and it counts as
// alive until they have ended.
#pragma once

#include "shared/block_pool.h"
#include "shared/deadline.h"

namespace wharf {

// Whether the disk has lately been found full (checkpoint/load.h). The log then takes no more than it must.
inline bool is_disk_tight(const Region& region) {
  return region->checkpoint.sweep.window_max.get() != 0;
}

// If set, it is called between the naps of a wait for zeros. The holder of a turn renews it there, or it would seem paused.
using WhileWaiting = std::function<void()>;

class SegmentSpace {
 public:
  // Many sessions commit only once or twice, so a log starts with no more zeros than that takes, unless a crowd has come.
  static constexpr uint32_t first_step_bytes = 16 << 10;

  // Of the log's file. It is locked while zeros are on their way to the segment past the page cache.
  static constexpr uint64_t guard_byte(uint32_t segment) { return (uint64_t{7} << 60) + segment; }
  // Zeros in the page cache are part of the next flush, which waits for them. Direct ones are not, but are only for blocks
  // that are far ahead of the flushes: the kernel fails a sync if a cached page beside them is dirtied meanwhile.
  struct Directly {
    platform::WriteQueue* queue = nullptr;
  };

  SegmentSpace(const Region& region, const platform::File& file, const BlockPool& pool);

  uint32_t allocated(uint32_t segment) const { return pool_[segment].allocated.load() & UINT32_MAX; }
  uint32_t zeroed(uint32_t segment) const { return pool_[segment].zeroed.load(); }
  uint32_t step_bytes() const;  // how many are zeroed at a time, unless a record or a slow disk needs more

  // False if the segment is being trimmed. Throws Errc::no_space.
  bool allocate(uint32_t segment, uint32_t bytes) const;
  // Makes sure that at least `bytes` are zeroed. False if another is the segment's keeper.
  bool try_zero(uint32_t segment, uint32_t bytes, std::optional<Directly> directly = std::nullopt) const;
  // The same, but it waits for a keeper that makes progress.
  bool zero(uint32_t segment, uint32_t bytes, const Deadline& deadline,
            const WhileWaiting& while_waiting) const;
  // How much of a free segment is zeroed for a generation that needs `bytes` at once. None is if they would leave no room for
  // the sums of its old sectors (log/old_sectors.h), or if the file may have been overwritten since those were taken.
  uint32_t ready(uint32_t segment, uint32_t bytes) const;
  // Lets such a segment be zeroed from its start. It waits likewise. False if it is no longer free.
  bool forget_zeros(Slot& slot, uint32_t segment, Generation free_below, const Deadline& deadline,
                    const WhileWaiting& while_waiting) const;
  // Whether someone has given up waiting for the keeper, who has not moved since.
  bool is_stalled(uint32_t segment) const;

  // Gives a free segment's space back. False if it is no longer free, has a keeper, or the file system cannot.
  bool trim(Slot& slot, uint32_t segment, Generation free_below) const;
  // Whether the file ends before the segment's space does, which then has to be allocated again. `size` was its
  // length a moment ago.
  bool notice_cut(uint32_t segment, uint64_t size) const;

 private:
  class Keeper;
  uint32_t step_for_traffic() const;
  bool await_keeper(uint32_t segment, const std::function<bool()>& attempt, const Deadline& deadline,
                    const WhileWaiting& while_waiting) const;
  bool is_kept(uint32_t segment, Incarnation keeper) const;
  bool write_zeros_directly(uint32_t segment, uint32_t begin, uint32_t end, Directly how) const;
  void write_zeros(Keeper& keeper, uint32_t segment, uint32_t begin, uint32_t end) const;

  const Region& region_;
  const platform::File& file_;
  const BlockPool& pool_;
  uint32_t segment_bytes_;
};

}  // namespace wharf
