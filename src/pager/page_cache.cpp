#include "pager/page_cache.h"

#include <bit>

#include "base/hooks.h"
#include "pager/session.h"

namespace wharf {
namespace {

constexpr uint32_t busy_growth = 8;  // of the cache, for a lane that reads at a high rate
constexpr size_t kept_max = 64;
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
  if (at == kept_for_) {
    const auto kept = std::ranges::find(kept_, id, &CachedFrame::id);
    if (kept != kept_.end()) return **kept;
  }
  CachedFrame& loaded = blank_frame();
  versions_.read(id, at, registered, bytes(loaded));
  adopt(loaded, at);
  return loaded;
}

void PageCache::keep_versions_for(Position snapshot) {
  kept_for_ = snapshot;
  for (CachedFrame* frame : kept_) {
    --frame->pins;
    recycle(*frame);
  }
  kept_.clear();
}

void PageCache::put_on_probation(CachedFrame& frame) {
  CachedFrame*& place = probation_[next_on_probation_++ % probation_.size()];
  if (CachedFrame* oldest = place) {
    lately_dropped_[oldest->id & (lately_dropped_.size() - 1)] = oldest->id;
    oldest->on_probation = nullptr;
    if (oldest->pins == 0) {
      unlist(*oldest);
      recycle(*oldest);
    }
  }
  place = &frame;
  frame.on_probation = &place;
}

CachedFrame* PageCache::try_refresh(CachedFrame& frame, Position at) {
  if (!versions_.find_changes(frame.id, frame.checked, at)) return nullptr;
  if (!versions_.has_changes()) {
    frame.checked = at;
    return &frame;
  }
  if (frame.stamp < kept_for_ && kept_for_ <= frame.checked && kept_.size() < kept_max) {
    kept_.push_back(&frame);
    ++frame.pins;
  }
  CachedFrame* fresh = &frame;
  if (frame.pins > 0) {
    fresh = &blank_frame();
    std::memcpy(fresh->bytes, frame.bytes, page_bytes_);
  }
  if (!versions_.apply_changes(frame.id, bytes(*fresh))) {
    unlist(frame);
    return nullptr;
  }
  adopt(*fresh, at);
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
  frame.stamp = header.stamp;
  frame.checked = checked;
  if (frame.listed) return;

  frame.id = header.id;
  CachedFrame* superseded = table_.find(frame.id);
  frame.used = superseded != nullptr && superseded->used;
  if (superseded != nullptr) {
    frame.on_probation = std::exchange(superseded->on_probation, nullptr);
    if (frame.on_probation != nullptr) *frame.on_probation = &frame;
    unlist(*superseded);
    recycle(*superseded);
  } else if (lately_dropped_[frame.id & (lately_dropped_.size() - 1)] != frame.id) {
    put_on_probation(frame);
  }
  frame.listed = true;
  table_.insert(frame);
}

void PageCache::unlist(CachedFrame& frame) {
  table_.erase(frame);
  frame.listed = false;
  if (frame.on_probation != nullptr) *std::exchange(frame.on_probation, nullptr) = nullptr;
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
  spare_.reserve(std::bit_ceil(2 * frames_.size() + 2));  // a frame may be offered twice
  auto storage = std::make_unique<char[]>(page_bytes_ + cache_line_bytes + frame_slack_bytes);
  CachedFrame& frame = frames_.emplace_back();
  frame.storage = std::move(storage);
  frame.bytes = frame.storage.get() + -reinterpret_cast<uintptr_t>(frame.storage.get()) % cache_line_bytes;
  return frame;
}

}  // namespace wharf
