// Snapshots and the commit path.
//
// A commit reads the head, builds its changes on the newest pages, and orders them with one
// compare-and-swap. If the head has moved, it starts again. So a committer that stops anywhere holds
// nothing that the others need. The turn only keeps them from spoiling each other's work.
//
// The first build is a rehearsal, made before taking the turn. If nobody commits meanwhile, it is ordered
// as it is. Otherwise it has done the cold reads and warmed the processor's caches for the build that counts.
#pragma once

#include "pager/editor.h"
#include "pager/pager.h"
#include "pager/throttle.h"
#include "pager/upkeep.h"
#include "shared/exclusive_gate.h"
#include "shared/lobby.h"

namespace wharf {

class SlotLane final : public Lane {
 public:
  SlotLane(Session& session, Upkeep& upkeep);

  PageRef read(PageId id) override;
  void read_into(PageId id, MutableBytes body) override;
  void prefetch(PageId first, uint32_t count) override;

  Position pin(Start start) override;
  bool pin_at(Position position) override;
  void unpin() noexcept override;
  std::optional<Position> commit(const std::function<bool(PageEditor&)>& build,
                                 const Deadline& deadline) override;
  void hold_turn(platform::Nanos patience, const Deadline& deadline) override;
  void release_turn() noexcept override;
  void await_durable(Position position, const Deadline& deadline) override;
  void begin_exclusive(const Deadline& deadline) override;
  void end_exclusive() noexcept override { gate_.release(); }
  bool unchanged_since(PageId id, Position position) const override {
    return region_.bucket(id).key() < position;
  }
  uint32_t slot() const override { return slot_.index(); }
  void count_conflict() override;

 private:
  using Build = std::function<bool(PageEditor&)>;
  enum class Obstacle { none, declined, displaced, exclusive, staging_full, log_full };

  void make_room(const Deadline& deadline);
  void take_turn(uint32_t doublings, const Deadline& deadline);
  Obstacle draft(const Build& build, Head& head);
  Obstacle try_commit(const Build& build, uint32_t displacements, const Deadline& deadline, Position& end);

  Session& session_;
  const Region& region_;
  Upkeep& upkeep_;
  OwnSlot slot_;
  Lobby lobby_;
  Lease turn_;
  Lease checkpoint_watch_;
  ExclusiveGate gate_;
  Throttle throttle_;
  Appender appender_;
  PageCache cache_;
  Editor editor_;
  Position pinned_ = 0;
  bool keeps_turn_ = false;
  bool lost_conflict_ = false;
  uint64_t last_record_bytes_ = 0;
};

}  // namespace wharf
