// The stages of one lane's commits. txn/commit_loop.cpp puts them in order.
//
// A commit reads the head, drafts its changes on the newest pages, and orders them with one
// compare-and-swap. If the head has moved, it starts again. So a committer that stops anywhere holds
// nothing that the others need. The turn only keeps them from spoiling each other's work.
#pragma once

#include "commit/draft.h"
#include "commit/throttle.h"
#include "checkpoint/log_keeper.h"
#include "commit/exclusive_gate.h"
#include "commit/lobby.h"

namespace wharf {

class Committer {
 public:
  // `snapshot` is the lane's pinned position, whose pages the cache keeps while a draft replaces them.
  Committer(Session& session, LogKeeper& upkeep, const OwnSlot& slot, PageCache& cache,
            const Position& snapshot);

  // Waits until a try has a chance. `last` is what ended the one before, if there was one.
  void admit(Retry last, const Deadline& deadline);

  // The stages from here to `order` belong between these two. They may throw Overtaken, which means
  // Retry::displaced, and a draft's pages may throw EditorFull.
  void begin_try();
  void end_try(Retry retry) noexcept;

  // Starts a draft on the newest pages, in place of any earlier one.
  [[nodiscard]] Retry begin_draft();
  PageEditor& draft() { return editor_; }
  // Makes the draft's record ahead of the turn, unless the log needs something else first.
  void stage();
  bool staged_on_head() const { return staged_ && region_->head.load() == head_.word; }

  bool has_turn() const { return turn_.held(); }
  void take_turn(const Deadline& deadline);
  [[nodiscard]] Retry order();
  // Where the ordered commit ends. One with no edits ends where its draft began.
  Position position() const { return head_.end(); }

  // Returns once `position` is durable, flushing if nobody else is. Else Errc::outcome_unknown.
  void await_durable(Position position, const Deadline& deadline);

  // Takes the turn, or shows progress in it, and keeps it through tries until release_turn. Others take it
  // once they have seen no progress for about `patience`, and at most 26 ms.
  void hold_turn(platform::Nanos patience, const Deadline& deadline);
  void release_turn() noexcept;

  void begin_exclusive(const Deadline& deadline);
  void end_exclusive() noexcept { gate_.release(); }
  void count_conflict();
  void settle_head() { appender_.settled_head(); }

 private:
  void await_flush(Position position, const Deadline& deadline);
  void make_room(const Deadline& deadline);
  void await_turn(uint32_t doublings, const Deadline& deadline);
  void encode();

  Session& session_;
  const Region& region_;
  LogKeeper& keeper_;
  Slot& slot_;
  PageCache& cache_;
  const Position& snapshot_;
  Lobby lobby_;
  Lease turn_;
  Lease checkpoint_watch_;
  ExclusiveGate gate_;
  Throttle throttle_;
  Appender appender_;
  Editor editor_;
  bool keeps_turn_ = false;
  bool lost_conflict_ = false;
  uint32_t displacements_ = 0;  // of this commit
  // Of this try.
  Head head_;
  bool staged_ = false;
  bool ordered_ = false;
};

}  // namespace wharf
