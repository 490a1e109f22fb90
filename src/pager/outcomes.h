// What became of commits that were ordered, and that nobody saw become durable.
//
// A ticket is a position, and names one commit because no later session uses it again. Each starts two generations
// above the durable log of one that crashed, and no ticket is given out further ahead than one. A session knows which
// stretch of earlier positions it inherited whole (InheritedState), and the main file lists some before that
// (files/put_back.h). It confirms no other.
//
// A commit is orphaned when its caller is told outcome_unknown, or dies. The next flush would make it appear,
// perhaps after someone had looked for it and done its work again. So those who may be looking must see it: the
// process that was told, and any handle that is opened later. A new handle takes every commit for an orphan. Other
// handles never wait.
#pragma once

#include "commit/committer.h"
#include "log/background_flusher.h"

namespace wharf {

// One for each handle. Thread-safe.
class Outcomes {
 public:
  Outcomes(const Log& log, const platform::File& main, Marks* marks);

  // Has `position` made durable with nobody waiting. False if it cannot serve as a ticket: wait for it instead.
  [[nodiscard]] bool defer(LogPosition position);
  LogPosition last_deferred() const { return last_deferred_.load(); }
  // Flushes what was deferred, and stops the background thread for good.
  void finish() { background_.finish(); }

  // Call it before a position is given out as a ticket or a backup's. It sleeps while a copy that was put back could
  // still get the same one, which is for under a second after a recovery, and at most until the deadline.
  void await_clock(const Deadline& deadline) const;

  // Whether it is from so early that another history may have used it.
  bool precedes_the_run(LogPosition position) const {
    return position != no_position && position < inherited_from_;
  }
  // Each throws Errc::outcome_unknown for a ticket that may have been lost. `poll` also does if its flush has
  // failed, and otherwise sees to it that someone is flushing.
  bool is_durable(LogPosition ticket);
  bool poll(LogPosition ticket);

  // Committer::await_durable, for a commit whose outcome the application is then told.
  void await(Committer& committer, LogPosition position, const Deadline& deadline);

  // A read that begins now must be at this position or later.
  LogPosition must_see() {
    if (const uint64_t doubts = platform::process_counter().load(); doubts != doubts_seen_.load())
      adopt_orphans(doubts);
    return must_see_.load();
  }
  LogPosition ordered_at_open() const { return ordered_at_open_; }

 private:
  bool is_forgotten(LogPosition ticket) const;
  void adopt_orphans(uint64_t doubts);
  void note_doubt(LogPosition position);
  void refuse_reader_behind_damage(LogPosition position) const;

  const Log& log_;
  const Region& region_;
  const platform::File& main_;
  Marks* marks_;
  LogPosition inherited_from_;
  LogPosition inherited_to_;
  LogPosition ordered_at_open_{};
  platform::Nanos clock_is_due_at_ = 0;  // 0 if the log was not ahead of it

  Atomic<uint64_t> doubts_seen_{};  // of this process's, over all its handles
  Atomic<LogPosition> must_see_{};
  Atomic<LogPosition> last_deferred_{};

  Error out_of_memory_;  // made while there is some. Copying it takes none
  BackgroundFlusher background_;
};

}  // namespace wharf
