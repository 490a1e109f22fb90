// The shared memory through which a host's workers hand requests to its relay, and get verdicts back.
//
// Each slot has a cell, so a worker needs nothing that another could be holding. It fills its cell, takes the next number, and
// *posts* with one store. The relay copies the message, and *takes* it with one compare-and-swap. Until then the worker can
// withdraw it. So a worker that stops anywhere leaves a whole message or none, and whoever has its slot next starts afresh.
//
// The memory is made when writes are first allowed, and each cell when its slot first needs it.
#pragma once

#include "shared/bell.h"
#include "shared/region.h"
#include "txn/forward/messages.h"

namespace wharf::txn::forward {

// Whether the operator lets this host forward its commits.
inline bool is_allowed(const Region& region) {
  return region->node.may_forward.load() != 0;
}

enum class Phase : uint64_t { idle, posted, taken };

// What a cell holds: a message's number and its phase, in one word.
struct Posting {
  static Posting of(uint64_t word) { return {word / 4, Phase{word % 4}}; }
  uint64_t word() const { return number * 4 + static_cast<uint64_t>(phase); }

  uint64_t number = 0;
  Phase phase = Phase::idle;
};

// The keys that a request writes, as a Bloom filter with two bits for each.
struct KeyFilter {
  static constexpr size_t words = 16;
  static uint64_t hash_of(uint64_t table, Bytes key);
  static std::array<uint32_t, 2> bits_of(uint64_t hash) {
    return {static_cast<uint32_t>(hash % (64 * words)), static_cast<uint32_t>((hash >> 32) % (64 * words))};
  }

  void add(uint64_t hash) {
    for (const uint32_t bit : bits_of(hash)) bits[bit / 64] |= uint64_t{1} << bit % 64;
  }

  std::array<uint64_t, words> bits{};
};

struct Answer {
  Verdict verdict;
  LogPosition position{};  // on this host, of the verdict's commit. It may be no_position
  std::array<char, Verdict::text_bytes_max> text{};  // ends with a zero
};

// The message's bytes follow it.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields that change together share a cache line
struct Cell {
  // The slot's owner writes these before it posts.
  Counter owner;
  Counter size;
  Counter is_awaited;  // it is only a part, and the owner waits for it to be taken
  std::array<Counter, KeyFilter::words> written;

  // The owner sets this to its Lock's number, times two, plus one while that is tentative, and clears it to give the gate up.
  // The relay clears it too: after the owner's death, when a tentative hold has lasted too long, or to withdraw a sleeper's request.
  Atomic<uint64_t> lock;
  // Anyone raises this to a request that nobody waits for, once OutboxState::doubts counts it.
  Atomic<uint64_t> orphaned;
  // Anyone sets this to a request whose reads did not hold in its chain, and later chains leave that out. It is only a hint.
  Counter outdated;
  // While it waits for the gate, the owner keeps setting this to its Lock's number. The relay inverts that, to see who is awake.
  Counter looked_for;

  // The relay writes the first before it takes a message, and the second before the third, which names the request.
  alignas(64) Atomic<uint64_t> channel;
  Atomic<uint64_t> answered;
  BellState bell;
  Answer answer;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields that change together share a cache line
struct OutboxState {
  // Written before the outbox is published.
  Counter session;
  std::array<Counter, 2> key;

  // Only the relay changes these. The channel is 0 while none is open, and the last is the highest that has been.
  Atomic<uint64_t> host;
  Counter remainder;
  Atomic<uint64_t> channel;
  Atomic<uint64_t> last_channel;
  Counter trip;  // a hint: about the least time that a request has lately taken, in nanoseconds
  Atomic<uint64_t> settled_doubts;  // their requests are confirmed on this host, or will never commit

  // Anyone raises these. The first starts at random, so no two sessions give out the same numbers.
  alignas(128) Atomic<uint64_t> last_number;
  Atomic<uint64_t> news;  // after any change that the relay should see
  Atomic<uint64_t> doubts;

  alignas(128) std::array<Atomic<uint64_t>, slots_in_all> postings;
  std::array<Atomic<StagedAt>, slots_in_all> cells;  // each is set once, by an owner of its slot
};

class Outbox {
 public:
  static void make(const Region& region);  // unless there is one. Only the relay calls it
  static bool exists(const Region& region) { return region->node.outbox.load() != 0; }
  explicit Outbox(const Region& region);

  OutboxState* operator->() const { return &state_; }
  const Region& region() const { return region_; }
  DigestKey key() const { return {state_.key[0].get(), state_.key[1].get()}; }
  size_t message_bytes_max() const { return room_; }

  Posting posting(uint32_t slot) const { return Posting::of(state_.postings[slot].load()); }
  bool change(uint32_t slot, Posting from, Phase to) const {
    return state_.postings[slot].compare_exchange(from.word(), Posting{from.number, to}.word());
  }
  Cell& own_cell(uint32_t slot) const;  // makes it if need be
  Cell& cell(uint32_t slot) const;      // of a slot that has posted
  static char* bytes_in(Cell& cell) { return reinterpret_cast<char*>(&cell + 1); }
  // It is whole if the slot's posting has not changed afterwards.
  std::string copy_message(uint32_t slot) const;
  std::optional<Answer> answer(uint32_t slot, uint64_t request) const;
  void tell_relay() const noexcept;

  // With loads alone. It may be wrongly true, but is not wrongly false once waitpid has reported the death.
  bool may_be_dead(const Cell& cell) const;
  // For a request that was posted, and that nobody may be waiting for: withdraws it, or else counts it among the doubts.
  void orphan(uint32_t slot, Posting posting) const;

 private:
  const Region& region_;
  OutboxState& state_;
  size_t room_;
};

}  // namespace wharf::txn::forward
