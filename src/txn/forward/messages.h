// What a Courier and an Applier say to each other (link.h). A message is a u8 kind, the struct of that name and, for two of
// them, further bytes. A change to any of this needs a new kind of message between the relays.
#pragma once

#include "base/checksum.h"
#include "txn/forward/digest.h"
#include "txn/forward/wire.h"

namespace wharf::txn::forward {

enum class MessageKind : uint8_t {
  opening,
  part,
  lock,
  unlock,
  barrier,
  opened,
  verdict,
  barrier_passed,
  wants,
  release
};

// The first on each link. Nothing follows until it is answered.
struct Opening {
  static constexpr MessageKind kind = MessageKind::opening;
  uint64_t session;
  uint64_t number_min;
  DigestKey key;
};
struct Opened {
  static constexpr MessageKind kind = MessageKind::opened;
  uint64_t commit;
  uint64_t channel;
  uint64_t host;       // in the keys of receipts
  uint64_t remainder;  // see locks/numbers.h
};

// What a worker asks of the primary, besides its request's bytes.
struct Terms {
  int64_t patience = 0;  // in nanoseconds. If it has had to wait for longer, it is refused
  int64_t rerun = 0;     // how long its body takes to run again. With 0 it wants no claim when it loses
  int64_t trip = 0;      // see OutboxState
  uint64_t losses = 0;   // of this transaction so far
  uint64_t lock = 0;     // the request that took the exclusive gate for it, or 0
  uint64_t holder = 0;   // whose locks its commit ends, or 0. See Wants
};

// Some of a request's bytes follow. The last part's number is the request's, and only that is answered.
struct Part {
  static constexpr MessageKind kind = MessageKind::part;
  uint64_t request;
  uint32_t slot;
  uint32_t checksum;  // of the whole request
  uint32_t offset;
  uint32_t total;
  Terms terms;
};

// Asks for the exclusive gate.
struct Lock {
  static constexpr MessageKind kind = MessageKind::lock;
  uint64_t request;
  uint64_t slot;
  int64_t patience;
};
struct Unlock {
  static constexpr MessageKind kind = MessageKind::unlock;
  uint64_t request;
};

// Asks for more locks (remote_locks.h). There follow a u32 for each table that the transaction may yet lock, whose lowest bit says
// "sole", and then the locks. The Verdict is `done`, or `lost` if it has waited long enough and goes on without.
struct Wants {
  static constexpr MessageKind kind = MessageKind::wants;
  static constexpr uint16_t will_show = 1, is_writer = 2, may_only_read = 4, is_novice = 8,
                            is_out_of_time = 16;
  static constexpr uint16_t is_hidden =
      32;  // its relay sets this, and clears `is_writer`, if it could not see it paused

  uint64_t request = 0;
  uint32_t slot;
  uint16_t flags;
  uint16_t later_tables;
  uint64_t holder;  // names the transaction, by its seat and its ticket on its own host
  uint64_t thread;
  uint64_t step;
  uint64_t directions;
};
struct Release {
  static constexpr MessageKind kind = MessageKind::release;
  uint64_t holder;
};

// Once this is answered, no earlier request commits after the answer's commit.
struct Barrier {
  static constexpr MessageKind kind = MessageKind::barrier;
  uint64_t ticket;
};
struct BarrierPassed {
  static constexpr MessageKind kind = MessageKind::barrier_passed;
  uint64_t commit;
  uint64_t ticket;
};

// Of a request's first member that did not commit.
enum class Outcome : uint32_t {
  done,    // there is none, or the gate is taken
  lost,    // its reads do not hold
  again,   // nothing is known against it
  failed,  // the error's message follows
};
struct Verdict {
  static constexpr MessageKind kind = MessageKind::verdict;
  static constexpr uint32_t no_read = UINT32_MAX;
  static constexpr size_t text_bytes_max = 400;

  uint64_t commit = 0;  // ends the record of its last member that committed. If none did, the primary's last
  uint64_t request = 0;
  uint32_t slot = 0;
  uint32_t committed = 0;  // so many members, unless a failover takes them back
  Outcome outcome = Outcome::done;
  uint32_t detail = no_read;  // the read that it lost on, or the Errc
};

template <class Message>
std::string message_of(const Message& message, Bytes more = {}) {
  static_assert(std::has_unique_object_representations_v<Message>);
  std::string bytes;
  bytes.reserve(1 + sizeof message + more.size());
  bytes += static_cast<char>(Message::kind);
  bytes.append(bytes_of(message).data(), sizeof message).append(more);
  return bytes;
}

inline uint32_t checksum_of_request(Bytes bytes) {
  return static_cast<uint32_t>(checksum(bytes));
}

}  // namespace wharf::txn::forward
