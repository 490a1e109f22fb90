// The locks of interactive transactions, in shared memory. Each transaction that has any has a seat, which lists them.
//
// All of it is a hint. A process that wakes from a pause may write to a seat that is now another's, and so cost that one a wait or a
// conflict.
#pragma once

#include "shared/region.h"
#include "txn/locks/habits.h"
#include "txn/locks/numbers.h"

namespace wharf::txn {

struct alignas(128) LockSeat {
  static constexpr uint32_t locks_max = 120;

  // How many locks are listed, and how many of those are granted. The rest are asked for together.
  struct Extent {
    uint16_t listed;
    uint16_t granted;
    bool operator==(const Extent&) const = default;
  };
  struct Traits {
    bool
        is_exposed;  // it has shown what it has locked, so to lose that may cost a conflict that cannot be hidden
    bool is_tentative;  // it has only read, and may never write
    bool insists;       // newcomers must not pass its request
    bool is_novice;
  };
  struct Waiting {
    uint64_t ticket : 47;  // 0 if it is not waiting
    uint64_t granted : 7;  // how many that one had. If it has fewer now, it had only tried for the rest
    uint64_t seat : 8;
    uint64_t is_queued : 1;  // behind a request, and not a lock that is granted
    uint64_t is_for_turn : 1;
  };
  // What makes it another's rival.
  struct Standing {
    void set(const Uses& of_locks, Heat heat, const Outlook& outlook);

    SharedUses later, uses;
    platform::Counter directions, step, is_cold;
  };
  enum Signal { for_locks, for_turn };

  const Standing& standing(Extent now) const { return now.granted == now.listed ? asked : held; }
  void wake(Signal signal);
  void wake_waiters() { wake(for_locks), wake(for_turn); }

  // Who has it, or 0. Smaller is older. Anyone may clear it, and so take all its locks away.
  platform::Atomic<uint64_t> ticket;
  std::array<platform::Atomic<uint32_t>, 2>
      signals;  // waiters sleep on one, once they have set its lowest bit

  // Only its holder writes the rest.
  platform::Atomic<uint32_t> extent;
  platform::Counter traits;
  platform::Counter keys, tables, tables_with_ranges;  // a bit for each, by Lock::key_bit and Lock::table_bit
  platform::Counter closed_at;  // rivals with this ticket or a later one wait behind its request. Or 0
  platform::Atomic<uint64_t> wait;
  platform::Counter awaited_table, naps;
  platform::Counter owner, thread, process_id, process_namespace;
  alignas(64) Standing asked;  // with its request
  alignas(64) Standing held;   // without
  alignas(128) std::array<Lock, locks_max> locks;
};
static_assert(sizeof(LockSeat) == 8192);

// Thread-safe.
class LockTable {
 public:
  static constexpr uint32_t seats_max = 256;
  struct Place {
    uint32_t seat;
    uint64_t ticket;
  };

  // seat_line.h.
  struct Line {
    platform::Atomic<uint64_t> seated;  // raised by each who gets a seat after waiting
    TicketQueueState queue;
  };

  explicit LockTable(const Region& region);

  const Region& region() const { return region_; }
  Habits& habits() const { return shared_.habits; }
  TableNumbers& numbers() const { return shared_.numbers; }
  Contests& contests() const { return shared_.contests; }
  uint64_t next_ticket() const { return shared_.tickets.load() + 1; }
  NumberCounters& counters() const { return shared_.counters; }
  HostRemainders& remainders() const { return shared_.remainders; }
  Line& line() const { return shared_.line; }
  LockSeat& seat(uint32_t index) const { return seats_[index % seats_.size()]; }
  uint32_t seat_count() const { return static_cast<uint32_t>(seats_.size()); }

  // Takes a free seat, which lists no lock. A lane that keeps to one finds it in its processor's cache.
  std::optional<Place> sit(uint32_t preferred) const;
  bool is_held(Place place) const { return seat(place.seat).ticket.load() == place.ticket; }
  void vacate(Place place) const;  // one's own, or another's

  template <class Visit>
  void for_each_taken(Visit visit) const {
    for (uint32_t first = 0; first < seats_.size(); first += 64) {
      for (uint64_t bits = shared_.taken[first / 64].load(); bits != 0; bits &= bits - 1)
        visit(first + static_cast<uint32_t>(std::countr_zero(bits)));
    }
  }

  enum class Health { running, unknown, stopped };
  Health health_of(const LockSeat& seat) const;  // of its holder's process. It takes system calls

 private:
  // NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the tickets keep a cache line to themselves
  struct Shared {
    alignas(128) platform::Atomic<uint64_t> tickets;
    // A seat's bit is set once it is ready, and cleared before it is freed. It only spares a look at the others.
    std::array<platform::Atomic<uint64_t>, seats_max / 64> taken;
    alignas(128) Habits habits;
    TableNumbers numbers;
    Contests contests;
    NumberCounters counters;
    HostRemainders remainders;
    Line line;
  };

  void set_taken(uint32_t seat, bool is_taken) const;
  void vacate_if_dead(uint32_t seat) const;

  const Region& region_;
  Shared& shared_;
  std::span<LockSeat> seats_;
  uint64_t process_id_ = platform::process_id();
  uint64_t process_namespace_ = platform::process_namespace();
};

}  // namespace wharf::txn
