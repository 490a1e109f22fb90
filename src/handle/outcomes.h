// What became of commits that were ordered, and that nobody saw become durable.
//
// The history says whether the database has a ticket's commit (history/history.h). It goes by the token. A bare position is
// refused, since a copy that is put back can use it for another commit.
//
// A commit is orphaned when its caller is told outcome_unknown, or dies. The next flush would make it appear,
// perhaps after someone had looked for it and done its work again. So those who may be looking must see it: the
// process that was told, any handle that is opened later, and every handle once the caller's is gone (death_watch.h).
// A new handle takes every commit for an orphan.
#pragma once

#include <map>

#include "commit/committer.h"
#include "handle/death_watch.h"
#include "handle/deferrals.h"
#include "history/history.h"
#include "log/background_flusher.h"
#include "wharf/wharf.h"

namespace wharf {

// One for each handle. Thread-safe.
class Outcomes {
 public:
  explicit Outcomes(const Log& log);

  // Has its commit made durable with nobody waiting. False if it is too far ahead of the disk: wait for it instead.
  [[nodiscard]] bool defer(Ticket ticket);
  void see_through(Ticket ticket);  // the same, however far ahead it is
  void flush_later(LogPosition position) { background_.flush(position); }  // the same, with no ticket
  Ticket give_out(Ticket ticket, WriteGate::Tenure tenure);  // as the application gets it (deferrals.h)
  LogPosition last_deferred() const { return last_deferred_.key(); }
  Ticket last_ticket() const {
    const Pair last = last_deferred_.load();
    return {number_of(last.key), last.value};
  }
  // Whether the handle's transactions must see past `confirmed`, to see its own deferred commits.
  bool has_deferred_after(LogPosition confirmed) const {
    return last_deferred() > std::max(confirmed, found_confirmed_.load());
  }
  // Flushes what was deferred, and stops the background thread for good.
  void finish() { background_.finish(); }

  void check_is_ticket(Ticket ticket) const;
  // A commit that is confirmed or pending. Errc::outcome_unknown for any other.
  Finding find(const History& history, Ticket ticket);
  Finding find(const History& history, Point point);  // with any fate
  // For one that is pending: sees to it that someone is flushing, and gives Errc::outcome_unknown if that has failed.
  void see_to_flush(const Finding& commit);
  void offer_to_flush() {
    background_.offer_to_reside();
  }  // for all processes, after a commit of this handle's

  // The application has been told that all up to there is durable.
  void note_acknowledged(LogPosition position) { acknowledged_.raise(position); }
  // For a forked child, which cannot see the shared state: the last deferred commit, unless it has been told that.
  std::optional<Ticket> last_unacknowledged() const {
    return last_deferred() > acknowledged_.load() ? std::optional(last_ticket()) : std::nullopt;
  }

  // Runs a wait for the commits up to `last`. If it gives Errc::outcome_unknown, they become orphans.
  template <class Wait>
  void noting_doubt(LogPosition last, const Wait& wait) {
    try {
      wait();
    } catch (const Error& error) {
      if (error.code() == Errc::outcome_unknown) note_doubt(last);
      throw;
    } catch (const std::bad_alloc&) {
      note_doubt(last);
      throw Error(out_of_memory_);
    }
  }

  // Runs a step that follows the ordering of a commit. Every failure becomes Errc::outcome_unknown, since any other would
  // say that nothing was committed.
  template <class Step>
  decltype(auto) after_ordering(const Step& step) const {
    try {
      return step();
    } catch (const std::exception&) {
      rethrow_as_doubt(region_->log.head.key());
    }
  }
  // The same for a question about a ticket. A failure tells its holder that it is in doubt.
  template <class Step>
  decltype(auto) after_ordering(Ticket ticket, const Step& step) {
    try {
      return step();
    } catch (const std::exception&) {
      deferrals_.note_told(ticket);
      rethrow_as_doubt(last_deferred());
    }
  }

  Deferrals& deferrals() { return deferrals_; }
  DeathWatch& death_watch() { return deaths_; }
  // Call it before taking a snapshot, which must then be at this position or later.
  LogPosition must_see();
  struct Doubts {
    uint64_t count = 0;
    LogPosition last{};
  };
  // This process's, if a commit among them may still await the cluster's word. Pass them on once a snapshot of the latest
  // commit has begun.
  std::optional<Doubts> unsettled_doubts();
  void note_settled(Doubts doubts);
  LogPosition ordered_at_open() const { return ordered_at_open_; }

 private:
  [[noreturn]] void rethrow_as_doubt(LogPosition in_doubt) const;
  void orphan(LogPosition position) const;
  std::atomic<uint64_t>& last_own_doubt() const;
  void adopt_orphans(uint64_t doubts);
  void note_doubt(LogPosition position);
  Finding noting_own(const Finding& commit);
  using CommitName = std::pair<uint64_t, uint64_t>;  // a point's two numbers, or a ticket's name and 0
  uint64_t round_asked_for(CommitName name);
  Finding unless_never_to_come(const History& history, CommitName name,
                               const std::function<Finding()>& look_up);

  const Log& log_;
  const Region& region_;
  LogPosition ordered_at_open_{};

  Atomic<uint64_t> doubts_seen_{};  // of this process's, over all its handles
  Atomic<uint64_t> doubts_settled_{};
  Atomic<LogPosition> must_see_{};
  Atomic<LogPosition> acknowledged_{};
  Atomic<LogPosition> found_confirmed_{};
  AtomicPair<LogPosition> last_deferred_{};  // and its token

  platform::Mutex rounds_mutex_;
  std::map<CommitName, uint64_t> rounds_;  // a read index for each commit that was of an unknown epoch

  Error out_of_memory_;  // made while there is some. Copying it takes none
  Deferrals deferrals_;
  DeathWatch deaths_{region_};
  BackgroundFlusher background_;
};

}  // namespace wharf
