// What two nodes say on a link. Any message may be lost, repeated or overtaken, but none passes to a later link.
#pragma once

#include <variant>
#include <vector>

#include "protocol/forwarding.h"

namespace wharf::cluster {

// What a node tells every peer about itself.
struct Stance {
  uint64_t run = 0;  // 0 until it trusts this link
  uint64_t promise = 0;
  bool restless = false;  // it has waited long enough for a primary
  bool is_empty = false;  // it needs a copy before it could vote
  // See resumption.cpp: its own run that it wants to resume, and those that it knows may have been.
  uint64_t lapsed = 0;
  std::vector<uint64_t> resumed;

  bool operator==(const Stance&) const = default;
};

// The heartbeat of a link.
struct Pulse {
  uint64_t beat = 0;
  uint64_t echo = 0;  // the highest beat heard on this link
  bool wants_echo = false;
  Stance stance;

  bool operator==(const Pulse&) const = default;
};

// From the primary. Without commits it is a heartbeat, and asks whether the standby holds `after`.
struct Append {
  uint64_t term = 0;
  uint64_t round = 0;
  Point after;
  std::vector<Commit> commits;
  uint64_t kept = 0;
  uint64_t confirmed = 0;
  uint64_t last = 0;
  uint64_t read_index = 0;  // the standby's readers up to this one need no more than `confirmed`
  bool is_awaited = false;  // a reader waits for this round

  bool operator==(const Append&) const = default;
};

// One that is sent again says that the primary's bytes are arriving, though slowly.
struct Ack {
  uint64_t term = 0;
  uint64_t round = 0;   // the highest heard
  Point matched;        // the standby's log is the primary's up to here
  uint64_t synced = 0;  // and durable up to here
  uint64_t read_index = 0;
  bool sure = false;

  bool operator==(const Ack&) const = default;
};

struct WantCopy {
  uint64_t term = 0;
  CopyWish wish;

  bool operator==(const WantCopy&) const = default;
};

struct Copy {
  uint64_t term = 0;
  CopyPart part;

  bool operator==(const Copy&) const = default;
};

// These pages are damaged on the standby.
struct WantPages {
  std::vector<uint32_t> pages;

  bool operator==(const WantPages&) const = default;
};

// So that the operators of both sides learn the cause.
struct Refusal {
  std::string cause;
  bool has_parted = false;

  bool operator==(const Refusal&) const = default;
};

struct Voter {
  Name name;
  std::string address;
  uint64_t run = 0;  // the newest that the relay knows of
  bool is_counted = true;

  bool operator==(const Voter&) const = default;
};

// A relay's answer to each Pulse from its fallback sender (protocol/fallback_sender.h). It is empty unless the relay leads an open term, and it
// never leaves the host.
struct Commission {
  uint64_t run = 0;
  Point first;  // the term's first commit
  std::vector<Voter> voters;
  uint64_t proven = 0;  // a beat of the fallback sender's
  uint64_t awaited =
      0;  // a beat of the relay's, which the fallback sender echoes once it has proven a later one

  bool operator==(const Commission&) const = default;
};

// What a relay tells its peers of its host, whenever that changes. No state machine sees it.
struct Condition {
  uint32_t mode = 0;  // of its main file
  bool disk_fails = false;
  std::vector<std::string> weaknesses;  // for which it might not outlast another host. Each follows "'NAME' "

  bool operator==(const Condition&) const = default;
};

// Likewise, how many pages its host has room for. 0 while it has no database.
struct Capacity {
  uint32_t pages = 0;

  bool operator==(const Capacity&) const = default;
};

// What both ends of a link say while the loop of either is busy (net/link_keeper.h). No state machine sees it.
struct Ping {
  uint64_t beat = 0;
  uint64_t echo = 0;
  bool is_busy = false;  // and so it wants an answer

  bool operator==(const Ping&) const = default;
};

// Which of the cluster's keys the sender has, as in net/tls.h. No state machine sees it.
struct KeyProofs {
  std::vector<std::string> proofs;

  bool operator==(const KeyProofs&) const = default;
};

// From a standby whose programs may write, to its primary (protocol/routes.h).
struct Requests {
  uint64_t term = 0;
  uint64_t route = 0;     // it rises with each that the standby begins
  uint64_t sequence = 0;  // of this message on that route, from 0
  Packets packets;

  bool operator==(const Requests&) const = default;
};

struct Verdicts {
  uint64_t route = 0;
  uint64_t sequence = 0;
  Packets packets;
  uint64_t bytes_taken = 0;  // of all the route's requests, by its applier
  bool has_ended = false;    // the route, and then only this and the cause count
  std::string cause;         // if that is worth telling an operator

  bool operator==(const Verdicts&) const = default;
};

// From an open primary of two or three voters, to another. They are a majority, so that may confirm what both have synced.
struct Synced {
  uint64_t term = 0;
  uint64_t number = 0;
  uint64_t read_index = 0;  // the standby's readers up to this one need no more than that commit

  bool operator==(const Synced&) const = default;
};

// From a primary, which never counts these voters in the term that began with `first`, though its quorum stays as large. Each commit
// is then on more of the others, so fewer of those can elect the next primary. Whoever misses this only waits for more reports.
struct Uncounted {
  Point first;
  std::vector<Name> voters;

  bool operator==(const Uncounted&) const = default;
};

using Message = std::variant<Pulse, Append, Ack, WantCopy, Copy, Refusal, Commission, WantPages, Condition,
                             Capacity, Ping, KeyProofs, Requests, Verdicts, Synced, Uncounted>;

// A fallback sender goes by its host's name and an ending that no member's can have.
inline Name fallback_of(const Name& host) {
  return host + "+spare";
}
inline bool is_fallback(const Name& peer) {
  return peer.ends_with("+spare");
}
inline Name host_of(const Name& peer) {
  return is_fallback(peer) ? peer.substr(0, peer.rfind('+')) : peer;
}

}  // namespace wharf::cluster
