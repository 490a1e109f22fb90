// One transaction's seat in the lock table: how it gets its locks, and waits for them.
//
// It lists what it wants as granted, and then looks at the other seats. So of two that race, at least one sees the other. If anything
// is in its way, it lists its wants as a request and waits: behind the youngest older request that conflicts, or else for a holder.
// That makes a line in order of age, in which each release wakes one waiter. A newcomer may take a free lock while the first in
// line sleeps, but only a few times in a row.
//
// A free lock is not taken while it could lead to a deadlock: while another holder may yet want its table, and holds locks in one
// that this transaction may yet wait for, by itself or through other holders. Such *rivals* take turns. Turns go to groups, since a
// line would drain all holders for each rival. So a request *closes* the way only to rivals that began after it first met such a holder.
//
// Each waiter shows whom it waits for, and looks for a cycle.
#pragma once

#include "shared/deadline.h"
#include "shared/sighting.h"
#include "txn/locks/seat_line.h"

namespace wharf::txn {

class LockHolder {
 public:
  using MoreTime = std::function<std::chrono::nanoseconds()>;

  // For a holder that has only read or that may be paused, and for a waiter that may only read.
  static constexpr platform::Nanos doubtful_wait_max = 250 * platform::millisecond;

  struct Terms {
    Outlook outlook;
    bool will_show = false;  // its caller may then see results
    bool is_writer = false;
    bool may_only_read = false;
    bool is_novice = false;  // so its waits teach nothing
    uint64_t thread = 0;
    platform::Nanos wait_min = 0;  // for a running holder, besides what `more_time` grants
  };

  // Its owner adds to `locks`, between requests.
  LockHolder(const LockTable& table, std::vector<Lock>& locks) : table_(table), locks_(locks) {}

  // For all the locks that are not granted yet. `more_time` must last until they are.
  void ask(const Terms& terms, uint32_t preferred_seat, const MoreTime& more_time);
  void await_grant();  // or until it has waited long enough, and goes on without
  bool poll();         // the same in steps that never wait. True at the end

  size_t granted() const { return granted_; }
  bool has_given_up() const { return has_given_up_; }
  bool has_lost_locks() const { return place_ && !table_.is_held(*place_); }
  void set_busy(bool is_busy);  // it is in a call, and so does not count as tentative
  void end_turn();              // it wants nothing more, and is about to commit
  void release() noexcept;
  void end() noexcept;

 private:
  struct Obstacle {
    LockTable::Place place;
    LockSeat::Extent extent;
    bool is_granted = false;
    bool is_exclusive = false;  // it has been granted everything
    bool is_for_turn = false;
    bool is_unlike = false;  // the two belong to groups that take turns
    Lock ours{}, theirs{};   // if it is not for a turn
  };
  // How long one request has waited, in all and for its latest obstacle.
  struct Patience {
    explicit Patience(const MoreTime& more_time) {
      if (more_time) granted.extend_by(more_time);
    }
    platform::Nanos waited() const { return platform::now() - began_at; }

    platform::Nanos began_at = platform::now();
    Deadline granted{0};
    Sighting sighting{};
    Sighting obstacle{};          // without its naps
    platform::Nanos look_at = 0;  // for `poll`
    uint32_t holders = 0;
    uint64_t last_holder = 0;
    uint64_t spun_for = 0;  // a ticket
    bool has_slept = false;
    bool jumps_queue = false;
    std::vector<uint64_t> skipped;  // the tickets of rivals for which it no longer waits
    bool is_behind_exclusive = false;
  };
  // What the holders that it may wait for may yet want.
  struct Reach {
    void add(const Uses& later) { twice |= once & later, once |= later; }
    Uses without(const Uses& later) const { return once.without(later) |= twice; }  // one of them

    Uses once, twice;
  };
  enum class Verdict { wait, look_again, give_up };
  struct Summary;

  LockSeat& seat() const { return table_.seat(place_.value().seat); }
  bool wants_everything() const { return !locks_.empty() && locks_.back().is_everything(); }
  Patience& patience();
  void list_wants();
  void set_insists(bool insists);
  void set_granted(size_t count);
  void show_outlook(const Outlook& outlook);
  void note_grant();
  void find_reach(const TableSet& contested);
  bool is_rival(const LockSeat::Standing& theirs) const;
  std::optional<Obstacle> obstacle_in(uint32_t index, const Summary& wants) const;
  std::optional<Obstacle> find_obstacle();
  void learn_from_wait(const Obstacle& obstacle) const;
  void learn_from_deadlock(std::span<const LockTable::Place> members) const;
  bool break_cycle(const Obstacle& obstacle);
  bool should_run(const Obstacle& obstacle) const;
  Verdict judge(const Obstacle& obstacle);
  bool has_moved(const Obstacle& obstacle) const;
  bool note_rest();
  void rest();
  void take_seat(bool may_wait);
  bool try_grant(bool may_wait);
  void stop_waiting() noexcept;

  const LockTable& table_;
  std::vector<Lock>& locks_;
  size_t listed_ = 0;
  size_t granted_ = 0;
  std::optional<LockTable::Place> place_;
  LockSeat::Traits traits_{};
  Uses held_;
  Heat held_heat_;
  bool has_given_up_ = false;  // so it waits no more

  // Of the latest request.
  Terms terms_;
  uint32_t preferred_seat_ = 0;
  const MoreTime* more_time_ = nullptr;
  Uses wanted_;
  Heat wanted_heat_;
  bool may_have_rivals_ = false;
  Reach reach_;
  uint64_t closed_at_ = 0;
  std::optional<Patience> patience_;
  std::optional<SeatRequest> seat_request_;  // while `poll` waits for one
  std::optional<Obstacle> obstacle_;         // none if it waits for a seat
};

}  // namespace wharf::txn
