// The turn to commit, flush or checkpoint. It only spares wasted work: nothing's safety rests on it, and
// two may believe that they hold it. A waiter takes it from a holder that shows no progress, without
// asking whether that holder is dead, paused or slow.
#pragma once

#include <optional>

#include "shared/sighting.h"

namespace wharf {

// Bits 0-15: the holder's slot plus one, or 0. Bits 16-19: the holder asks waiters to multiply their
// patience by 2 to this power. The rest counts changes, so that waiters see progress.
using LeaseWord = platform::Atomic<uint64_t>;

// One slot's dealings with one lease.
class Lease {
 public:
  enum class Attempt { refused, taken, taken_over };

  static constexpr uint32_t doublings_max = 7;

  Lease(LeaseWord& word, uint32_t slot, uint32_t most_doublings = doublings_max)
      : word_(word), slot_(slot), most_doublings_(most_doublings) {}

  // Takes the lease if it is free, or if this object has seen it unchanged for `patience`.
  // `doublings` is what to ask of later waiters.
  Attempt try_take(platform::Nanos patience, uint32_t doublings = 0);
  // How long until try_take would succeed if nothing changes; 0 if it would now.
  platform::Nanos wait_left(platform::Nanos patience);
  // Counts from when any waiter that calls this first saw the word as it is now. Without it, handles that
  // give up and close within their patience would never replace a dead holder.
  void share_sighting(platform::AtomicPair<>& first_sighting);
  // How long the holder had shown no progress at the last look.
  platform::Nanos stalled_for() const { return stalled_for_; }
  uint64_t last_seen() const { return seen_; }  // the word then
  platform::Nanos unchanged_since() const { return sighting_.since(); }

  // Ends the wait for as long as the word stays as it was at the last look.
  void write_off_holder() { written_off_ = seen_; }

  // Shows progress, and asks for `extra_doublings` more until the next call. False if the lease is lost.
  bool renew(uint32_t extra_doublings = 0);
  void release() noexcept;
  bool held() const { return mine_ != 0; }  // as far as this object knows
  uint64_t own_word() const { return mine_; }

  static std::optional<uint32_t> holder(uint64_t word);
  static std::optional<uint32_t> holder(const LeaseWord& word) { return holder(word.load()); }

 private:
  uint64_t successor(uint64_t word, uint32_t doublings) const;

  LeaseWord& word_;
  uint32_t slot_;
  uint32_t most_doublings_;  // at most 15
  uint64_t mine_ = 0;        // the word as we last wrote it, while we hold the lease
  uint32_t doublings_ = 0;
  Sighting sighting_;
  uint64_t seen_ = 0;  // the word at the last look
  uint64_t written_off_ = 0;
  platform::Nanos stalled_for_ = 0;
};

}  // namespace wharf
