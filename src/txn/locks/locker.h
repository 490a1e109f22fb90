// One transaction's locks: which it wants, in which modes, and whether they are worth having.
#pragma once

#include "txn/forward/remote_locks.h"
#include "txn/locks/lock_holder.h"
#include "txn/locks/route.h"

namespace wharf::txn {

class Locker {
 public:
  using MoreTime = LockHolder::MoreTime;

  explicit Locker(Handle& handle) : table_(handle.log().region()) {}

  const LockTable& table() const { return table_; }
  Habit* kind() const { return route_.kind(); }
  void set_kind(uint64_t kind) { route_.set_kind(kind); }
  void mean_to_write() { is_writer_ = true; }
  void let_reader_move() { may_move_ = true; }
  bool keeps_view() const { return !is_writer_ && !may_move_; }  // of its first result
  void note_step(uint64_t code) { route_.note_step(code); }
  bool has_later_steps() const { return route_.has_later_steps(); }

  // These only note the lock, for the next `acquire`.
  void want(const Lock& lock);
  bool want_to_read(Lock lock);  // false if nobody else can write there already
  void want_to_write(const Lock& lock);
  void want_everything();
  // Wants the tables that must not change, if it is to keep its view and then write. True if it should then begin on the newest commit.
  bool prepare_first_result();

  // False if it has only read, and is to go on so with no locks.
  bool is_worth_locking(size_t reads);
  bool
  give_up_if_reader();  // the same from now on, unless it may move and others have written after its steps
  // Returns once it has all that it wants, or has waited long enough. `will_show` is whether its caller may then see results.
  void acquire(Workspace& workspace, bool will_show, const MoreTime& more_time);
  void note_shown() { route_.note_shown(); }
  bool has_lost_locks() const { return holder_.has_lost_locks() || remote_.has_lost_locks(); }
  void set_busy(bool is_busy) { holder_.set_busy(is_busy); }
  void end_turn() { holder_.end_turn(); }
  void release() noexcept { holder_.release(), remote_.release(); }  // its wants stay
  void drop_everything();                                            // releases, and undoes want_everything
  void end() noexcept;

 private:
  std::span<const Lock> granted() const;
  Outlook outlook() const;
  bool start_slowly();

  LockTable table_;
  Route route_{table_.habits(), table_.numbers()};
  std::vector<Lock> locks_;
  // It uses one or the other.
  LockHolder holder_{table_, locks_};
  forward::RemoteLocks remote_{table_, locks_};
  bool is_writer_ = false;  // it has written, or has said that it will
  bool has_written_ = false;
  bool may_move_ = false;
  bool has_stayed_ = false;    // on a view that was out of date
  bool goes_without_ = false;  // until it writes
};

}  // namespace wharf::txn
