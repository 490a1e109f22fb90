// Priority for transactions that keep losing: a claim asks younger ones not to write what it reads.
//
// Claims are hints. Validation never relies on them, so a torn, lost or stale one costs only time.
//
// Shared memory has a fixed number of seats, each for one claim.
//
// A claim states a duration and no time. Each handle times it from when it first sees it, by its own
// clock, and then ends it for everybody. So nobody waits for one claim for longer than its duration,
// whatever becomes of its holder. Those who give up sooner leave word of when they saw it, so it also ends among
// short-lived handles. A transaction waits only for older ones, so waits form no cycle, and
// only finitely many can get ahead of it.
//
// Where several hosts write, a claim may first be only a *place in line*, and be *granted* later. A place holds up no commit, since
// its holder will read everything again. It holds up only the granting of younger places. These also wait for whatever had been
// granted when they joined the line, so that no grant is spoilt. Only places wait for younger ones, and only places wait for them.
#pragma once

#include <array>

#include "handle/handle.h"
#include "shared/sighting.h"
#include "shared/waiter.h"
#include "txn/priority/claim_keys.h"

namespace wharf::txn {

// Thread-safe.
class Claims {
 public:
  static constexpr uint32_t seat_count = 64;
  static constexpr platform::Nanos duration_min = 2 * platform::millisecond;
  static constexpr platform::Nanos duration_max = 60 * platform::second;

  struct Held {
    uint32_t seat;
    uint32_t state;
  };
  // Smaller goes first.
  struct Rank {
    LogPosition began_at{};                         // its first snapshot
    uint32_t seat = seat_count;                     // of its claim
    auto operator<=>(const Rank&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
  };

  enum class Kind : uint8_t { plain, place_in_line, granted };
  // Where other hosts write, half the seats are kept for them, or a crowd here could starve them.
  enum class For : uint8_t { this_host, another_host };

  // What one commit has found out about the claims, so that it compares its writes with each only once.
  struct Cleared {
    std::optional<uint64_t> in_line_since;  // see join_line
    uint64_t long_claims_made = 0;
    std::array<uint32_t, seat_count> states{};  // of the claims that it has been compared with
    uint64_t overlapping = 0;                   // a bit for each of those that covers it
  };

  // `shared` is divided among the seats. A claim that needs more gets a buffer at the end of the shared file.
  Claims(Handle& handle, MutableBytes shared);

  // Claims `reads` in place of `earlier`, for the transaction in that slot. There may be no room.
  std::optional<Held> claim(uint32_t slot, const ReadSet& reads, Breadth breadth, LogPosition began_at,
                            platform::Nanos duration, std::optional<Held> earlier, Kind kind = Kind::plain,
                            For host = For::this_host);
  Cleared join_line() const;  // for the looks of one who has just taken a place
  void grant(Held place);
  const ErrorLog& errors() const { return handle_.errors(); }
  bool holds(Held claim) const;
  // Starts the claim's duration again, unless it has ended.
  std::optional<Held> renew(Held claim);
  void release(Held claim);

  // Waits until no claim that ranks before `rank` covers `writes`, which is null if they may be any keys.
  // Returns whether it had to wait.
  bool await_elders(const WriteSet* writes, Rank rank, const Deadline& deadline, diag::Stopwatch& stopwatch,
                    Cleared& cleared);
  bool await_elders(const WriteSet* writes, Rank rank, const Deadline& deadline, diag::Stopwatch& stopwatch) {
    Cleared cleared;
    return await_elders(writes, rank, deadline, stopwatch, cleared);
  }
  // For the serial section: whether to go back to await_elders. As a rule it is one load. It looks only after
  // a new claim for longer than duration_min, since losing again would cost such a holder dearly.
  bool has_new_elder(const WriteSet& writes, Rank rank, Cleared& cleared);
  // For one that does not wait, and keeps only the count of long claims. It looks at every claim if the writes `are_new`.
  bool has_elder(const WriteSet& writes, Rank rank, bool are_new, uint64_t& long_claims_seen);
  // How long the claim lasts that those writes would wait for, or 0 if there is none.
  platform::Nanos duration_of_elder(const WriteSet& writes, Rank rank);
  // For one that holds the claims in those seats for others, and so neither gives way to them nor takes their rank.
  bool has_elder_besides(uint64_t own_seats, const WriteSet* writes, Rank rank, Cleared& cleared);
  bool has_news_for(const Cleared& cleared) const;  // a claim for longer than duration_min

 private:
  struct Shared;

  MutableBytes keys_in(uint32_t seat) const;
  MutableBytes room_for_keys(uint32_t seat, size_t bytes);
  std::optional<uint32_t> take_seat(bool large, For host);
  platform::Nanos time_left(Held claim, platform::Nanos now);
  std::optional<Held> nearest_elder(const WriteSet* writes, Rank rank, Cleared& cleared);
  std::optional<Held> nearest_among(uint64_t taken, const WriteSet* writes, Rank rank, Cleared& cleared);
  void share_sighting(Held claim, platform::Nanos now);
  void await_end(Held claim, Waiter& waiter, const Deadline& deadline, diag::Stopwatch& stopwatch);

  Handle& handle_;
  Shared& shared_;
  MutableBytes first_buffers_;
  std::array<Sighting, seat_count> sightings_{};
};

}  // namespace wharf::txn
