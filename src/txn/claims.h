// Priority for transactions that keep losing: a claim asks younger ones not to write what it reads.
//
// Claims are hints. Validation never relies on them, so a torn, lost or stale one costs only time.
//
// A claim states a duration and no time. Each handle times it from when it first sees it, by its own
// clock, and then ends it for everybody. So nobody waits for one claim for longer than its duration,
// whatever becomes of its holder. A transaction waits only for older ones, so waits form no cycle, and
// only finitely many can get ahead of it.
#pragma once

#include <array>

#include "pager/pager.h"
#include "txn/claim_keys.h"

namespace wharf::txn {

// Thread-safe.
class Claims {
 public:
  static constexpr uint32_t slot_count = 64;
  static constexpr platform::Nanos duration_min = 2 * platform::millisecond;
  static constexpr platform::Nanos duration_max = 60 * platform::second;

  struct Held {
    uint32_t slot;
    uint32_t state;
  };
  // Smaller goes first.
  struct Rank {
    Position began_at = 0;       // its first snapshot
    uint32_t slot = slot_count;  // of its claim
    bool operator<(const Rank& other) const {
      return std::pair(began_at, slot) < std::pair(other.began_at, other.slot);
    }
  };

  // Whatever `shared` has beyond about 70 KB goes to two slots for large claims.
  Claims(Pager& pager, MutableBytes shared);

  // Claims `reads` in place of `earlier`. There may be no room.
  std::optional<Held> claim(const ReadSet& reads, Position began_at, platform::Nanos duration,
                            std::optional<Held> earlier);
  bool holds(Held claim) const;
  // Starts the claim's duration again, unless it has ended.
  std::optional<Held> renew(Held claim);
  void release(Held claim);

  // Waits until no claim that ranks before `rank` covers `writes`, which is null if they may be any keys.
  // Returns whether it had to wait.
  bool await_elders(const WriteSet* writes, Rank rank, const Deadline& deadline);

  // Changes with each claim for longer than duration_min. A commit that finds it changed inside the
  // serial section goes back to await_elders, since losing again would cost such a holder dearly.
  uint64_t long_claims_made() const;

 private:
  struct Shared;
  struct Sighting {
    platform::Counter state;
    platform::Counter at;
  };

  ClaimKeys keys_in(uint32_t slot) const;
  std::optional<uint32_t> take_slot(bool large);
  platform::Nanos time_left(Held claim, platform::Nanos now);
  std::optional<Held> nearest_elder(const WriteSet* writes, Rank rank);
  void await_end(Held claim, const Deadline& deadline);

  Pager& pager_;
  Shared& shared_;
  MutableBytes large_keys_;
  std::array<Sighting, slot_count> sightings_{};
};

}  // namespace wharf::txn
