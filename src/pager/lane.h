// A lane: a slot, the snapshot that it registers there, a page cache and a committer.
#pragma once

#include "commit/committer.h"
#include "pager/pager.h"

namespace wharf {

class SlotLane final : public Lane {
 public:
  SlotLane(Session& session, LogKeeper& upkeep);

  PageRef read(PageId id) override;
  void read_into(PageId id, MutableBytes body) override;
  void prefetch(PageId first, uint32_t count) override;

  Position pin(Start start) override;
  bool pin_at(Position position) override;
  void unpin() noexcept override;
  Committer& committer() override { return committer_; }
  void await_durable(Position position, const Deadline& deadline) override {
    committer_.await_durable(position, deadline);
  }
  void begin_exclusive(const Deadline& deadline) override { committer_.begin_exclusive(deadline); }
  void end_exclusive() noexcept override { committer_.end_exclusive(); }
  bool unchanged_since(PageId id, Position position) const override {
    return region_.bucket(id).key() < position;
  }
  uint32_t slot() const override { return slot_.index(); }
  void count_conflict() override { committer_.count_conflict(); }

 private:
  const Region& region_;
  OwnSlot slot_;
  PageCache cache_;
  Position pinned_ = 0;
  Committer committer_;
};

}  // namespace wharf
