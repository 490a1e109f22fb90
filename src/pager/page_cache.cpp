#include "pager/page_cache.h"

#include <bit>

#include "base/hooks.h"
#include "pager/session.h"

namespace wharf {
namespace {

constexpr uint32_t busy_growth = 8;  // of the cache, for a lane that reads at a high rate
constexpr size_t cache_line_bytes = 64;
constexpr size_t frame_slack_bytes = 32;  // promised by Frame

}  // namespace

FrameTable::FrameTable(uint32_t expected_frames)
    : buckets_(std::bit_ceil(std::clamp(expected_frames, 8U, 1U << 24) * 2)),
      shift_(32 - std::countr_zero(buckets_.size())) {}

void FrameTable::erase(const CachedFrame& frame) {
  CachedFrame** link = &buckets_[bucket_of(frame.id)];
  while (*link != &frame) link = &(*link)->next;
  *link = frame.next;
}

PageCache::PageCache(const Session& session)
    : versions_(session),
      page_bytes_(session.page_bytes()),
      capacity_(session.options().geometry.cache_pages),
      table_(capacity_ * busy_growth),
      lately_dropped_(std::bit_ceil(std::clamp(capacity_, 2U, 1U << 20) * busy_growth)) {}

CachedFrame& PageCache::read(PageId id, Position at, bool registered) {
  CachedFrame* frame = table_.find(id);
  if (frame != nullptr && frame->stamp < at) {
    frame->used = true;
    if (at <= frame->checked || planted("stale_private_cache")) return *frame;
    if (CachedFrame* fresh = try_refresh(*frame, at)) return *fresh;
  }
  CachedFrame& loaded = blank_frame();
  versions_.read(id, at, registered, bytes(loaded));
  adopt(loaded, at);
  if (frame == nullptr && lately_dropped_[id & (lately_dropped_.size() - 1)] != id) put_on_probation(loaded);
  return loaded;
}

void PageCache::put_on_probation(CachedFrame& frame) {
  frame.on_probation = true;
  CachedFrame* oldest = std::exchange(probation_[next_on_probation_++ % probation_.size()], &frame);
  if (oldest == nullptr || oldest == &frame || !oldest->on_probation || !oldest->listed || oldest->pins > 0)
    return;
  lately_dropped_[oldest->id & (lately_dropped_.size() - 1)] = oldest->id;
  unlist(*oldest);
  recycle(*oldest);
}

CachedFrame* PageCache::try_refresh(CachedFrame& frame, Position at) {
  if (!versions_.find_changes(frame.id, frame.checked, at)) return nullptr;
  if (!versions_.has_changes()) {
    frame.checked = at;
    return &frame;
  }
  const PageId id = frame.id;
  CachedFrame* fresh = &frame;
  unlist(frame);
  if (frame.pins > 0) {
    fresh = &blank_frame();
    std::ranges::copy(bytes(frame), fresh->bytes);
    recycle(frame);
  }
  if (!versions_.apply_changes(id, bytes(*fresh))) return nullptr;
  adopt(*fresh, at);
  fresh->used = true;
  return fresh;
}

void PageCache::read_into(PageId id, Position at, bool registered, MutableBytes body) {
  CachedFrame& frame = blank_frame();
  versions_.read(id, at, registered, bytes(frame));
  std::memcpy(body.data(), body_of(bytes(frame)).data(), body.size());
  recycle(frame);
}

void PageCache::adopt(CachedFrame& frame, Position checked) {
  const PageHeader header = header_of(bytes(frame));
  frame.used = frame.on_probation = false;
  if (CachedFrame* superseded = table_.find(header.id)) {
    frame.used = superseded->used;
    unlist(*superseded);
    recycle(*superseded);
  }
  frame.id = header.id;
  frame.stamp = header.stamp;
  frame.checked = checked;
  frame.listed = true;
  table_.insert(frame);
}

void PageCache::unlist(CachedFrame& frame) {
  table_.erase(frame);
  frame.listed = false;
}

CachedFrame& PageCache::blank_frame() {
  while (!spare_.empty()) {
    CachedFrame& frame = *spare_.back();
    spare_.pop_back();
    if (frame.pins == 0 && !frame.listed) return frame;
  }
  if (frames_.size() < size_t{capacity_} * (versions_.main().busy() ? busy_growth : 1)) return add_frame();
  for (size_t step = 0; step < 2 * frames_.size(); ++step) {
    hand_ = hand_ + 1 < frames_.size() ? hand_ + 1 : 0;
    CachedFrame& frame = frames_[hand_];
    if (frame.pins > 0 || (frame.listed && std::exchange(frame.used, false))) continue;
    if (frame.listed) unlist(frame);
    return frame;
  }
  capacity_ += capacity_ / 4 + 1;  // all are pinned
  return add_frame();
}

CachedFrame& PageCache::add_frame() {
  CachedFrame& frame = frames_.emplace_back();
  frame.storage = std::make_unique<char[]>(page_bytes_ + cache_line_bytes + frame_slack_bytes);
  frame.bytes = frame.storage.get() + -reinterpret_cast<uintptr_t>(frame.storage.get()) % cache_line_bytes;
  return frame;
}

}  // namespace wharf
