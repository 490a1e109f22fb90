// Priority for one host's losers, as claims (priority/claims.h) that its Applier holds. Like all claims they are hints.
//
// Losers that write the same key form a *group*, which has one place in line until no other holder's claim is in the way of its
// writes. It then has its *turn*: they run again together, as one chain, and a hot key changes many times in that round trip.
// A chain costs the square of its length, so a group is bounded. Further groups wait behind it, and take no seat meanwhile.
// Each ranks as its oldest member, so hosts take turns however many writers they have.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "txn/forward/messages.h"
#include "txn/priority/claims.h"

namespace wharf::txn::forward {

// A `slot` is one of the other host's.
class HostClaims {
 public:
  static constexpr size_t group_max = 32;
  // Adds a loser's keys to those.
  using ListKeys = std::function<void(ReadSet&, WriteSet&)>;

  explicit HostClaims(Claims& claims) : claims_(claims) {}
  HostClaims(const HostClaims&) = delete;
  HostClaims& operator=(const HostClaims&) = delete;
  ~HostClaims();

  // `writes` is null if they may be any keys.
  bool must_wait(uint32_t slot, const WriteSet* writes, LogPosition arrived_at, Claims::Cleared& cleared);
  void join_line(uint32_t slot, const ListKeys& list_keys, const Terms& terms, LogPosition arrived_at);
  // Says whether any group's turn has come.
  bool grant_turns(uint32_t own_slot);
  bool has_turn(uint32_t slot) const;
  void leave_line(uint32_t slot);  // its next attempt keeps its rank
  void forget(uint32_t slot);
  // Renews the places, and ends the turns that have run out. False if no group is left.
  bool tend();

 private:
  struct Group {
    Claims::Rank rank() const { return {began_at, held ? held->seat : Claims::seat_count}; }

    std::vector<uint32_t> slots;
    std::vector<uint64_t> keys;  // the hashes of those that its small members write
    ReadSet reads;
    WriteSet writes;
    Breadth breadth = Breadth::reads;
    LogPosition began_at{};
    platform::Nanos duration = 0;
    std::optional<Claims::Held> held;
    Claims::Cleared cleared;
    platform::Nanos renewed_at = 0;
    bool has_grown = false;  // since it took its place
    bool has_turn = false;
  };
  using Groups = std::list<Group>;

  struct Loser {
    LogPosition began_at{};
    uint64_t expiries = 0;
    std::optional<Groups::iterator> group{};
  };

  Groups::iterator group_for(const ListKeys& list_keys);
  uint64_t own_seats() const;
  bool try_grant(Group& group, uint32_t own_slot);
  void renew(Group& group);
  void give_up_seat(Group& group);

  Claims& claims_;
  Groups groups_;
  std::map<uint32_t, Loser> losers_;
};

}  // namespace wharf::txn::forward
