// A lane's private page cache. Nothing in it is trusted without a look at the index: each frame says for
// which positions it is known to be right, and positions never repeat, so a reset needs no notice.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "pager/versions.h"

namespace wharf {

struct CachedFrame : Frame {
  PageId id = 0;
  bool listed = false;                   // in the cache's table
  bool used = false;                     // since the clock hand last passed
  CachedFrame** on_probation = nullptr;  // its place there
  Position stamp = 0;                    // right for snapshots after `stamp`, up to and including `checked`
  Position checked = 0;
  CachedFrame* next = nullptr;  // in its table's bucket
  std::unique_ptr<char[]> storage;
};

// Finds frames by page number. A frame is in at most one table.
class FrameTable {
 public:
  explicit FrameTable(uint32_t expected_frames);

  CachedFrame* find(PageId id) const {
    CachedFrame* frame = buckets_[bucket_of(id)];
    while (frame != nullptr && frame->id != id) frame = frame->next;
    return frame;
  }
  void insert(CachedFrame& frame) { frame.next = std::exchange(buckets_[bucket_of(frame.id)], &frame); }
  void erase(const CachedFrame& frame);

 private:
  size_t bucket_of(PageId id) const { return (id * 0x9E3779B1U) >> shift_; }

  std::vector<CachedFrame*> buckets_;
  int shift_;
};

class PageCache {
 public:
  explicit PageCache(const Session& session);

  // The page as of `at`; see Versions::read. Pin it before the next call.
  CachedFrame& read(PageId id, Position at, bool registered);
  // The same into `body`, without caching it.
  void read_into(PageId id, Position at, bool registered, MutableBytes body);

  void prefetch(PageId first, uint32_t count) const { versions_.main().prefetch(first, count, page_bytes_); }

  // While `snapshot` is not 0, versions that it sees stay at hand when newer ones are read.
  void keep_versions_for(Position snapshot);

  // A frame to build a page in. Pin it before the next call.
  CachedFrame& blank_frame();
  // Makes a finished page the cached version, right up to `checked`.
  void adopt(CachedFrame& frame, Position checked);
  // Offers a frame that is not cached, and that nothing will pin for long, for early reuse.
  void recycle(CachedFrame& frame) noexcept {
    if (spare_.size() < spare_.capacity()) spare_.push_back(&frame);  // else the clock hand finds it
  }

  MutableBytes bytes(const Frame& frame) const { return {frame.bytes, page_bytes_}; }

 private:
  CachedFrame* try_refresh(CachedFrame& frame, Position at);
  void unlist(CachedFrame& frame);
  CachedFrame& add_frame();
  void put_on_probation(CachedFrame& frame);

  Versions versions_;
  uint32_t page_bytes_;
  uint32_t capacity_;
  FrameTable table_;
  std::deque<CachedFrame> frames_;
  std::vector<CachedFrame*> spare_;
  size_t hand_ = 0;
  Position kept_for_ = 0;
  std::vector<CachedFrame*> kept_;  // each pinned once
  // Most pages are read once. They pass through a few frames that stay in the processor's cache, and only
  // one that is read again soon after it has left them gets a lasting place.
  std::array<CachedFrame*, 32> probation_{};
  size_t next_on_probation_ = 0;
  std::vector<PageId> lately_dropped_;
};

}  // namespace wharf
