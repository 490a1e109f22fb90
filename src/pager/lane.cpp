#include "pager/lane.h"

#include "base/hooks.h"
#include "attach/session.h"

namespace wharf {

SlotLane::SlotLane(Session& session, LogKeeper& upkeep)
    : Lane(session.page_bytes() - sizeof(PageHeader), session.path()),
      region_(session.region()),
      slot_(region_),
      cache_(session),
      committer_(session, upkeep, slot_, cache_, pinned_) {}

PageRef SlotLane::read(PageId id) {
  INVARIANT(pinned_ != 0);
  return PageRef(cache_.read(id, pinned_, true));
}

void SlotLane::read_into(PageId id, MutableBytes body) {
  INVARIANT(pinned_ != 0);
  cache_.read_into(id, pinned_, true, body);
}

void SlotLane::prefetch(PageId first, uint32_t count) {
  cache_.prefetch(first, count);
}

// Register, then recheck: a checkpointer publishes its target and then scans the snapshots, so either it
// sees ours or we see its target.
Position SlotLane::pin(Start start) {
  if (start == Start::settled) committer_.settle_head();
  const bool ordered = start != Start::durable || planted("snapshot_not_durable");
  Position target = 0;
  do {
    pinned_ = ordered ? region_->indexed.load() : region_->durable.load();
    slot_->snapshot.store(pinned_);
    target = region_->target.load();
    region_.check_quickly();
  } while (target > pinned_ && !planted("snapshot_without_recheck"));
  slot_->snapshot_since.set(platform::now());
  return pinned_;
}

bool SlotLane::pin_at(Position position) {
  slot_->snapshot.store(pinned_ = position);
  slot_->snapshot_since.set(platform::now());
  if (region_->target.load() > position) unpin();
  return pinned_ != 0;
}

void SlotLane::unpin() noexcept {
  if (std::exchange(pinned_, 0) != 0) slot_->snapshot.store(0);
}

}  // namespace wharf
