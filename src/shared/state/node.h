// The shared state of a database that belongs to a cluster. See shared/layout.h. In any other it stays all zeros.
#pragma once

#include "shared/state/words.h"

namespace wharf {

// shared/bell.h. A death leaves a call that wakes nobody.

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields that change together share a cache line
struct NodeState {
  // log/node_record.h. Whoever indexes a record raises these to what it says, and if it stops the next one does. Each
  // key is the end of the record that set the value.
  alignas(128) AtomicPair<LogPosition> settings;  // a NodeSettings
  AtomicPair<LogPosition> term;
  // The latest rewrite has made records up to the key. It replaces the commits after the value, which is a position.
  AtomicPair<LogPosition> rewritten;
  Atomic<LogPosition> rewrite_ended;
  Atomic<LogPosition> earlier_rewrites_ended;
  // The last commit that a quorum's node had confirmed before a copy. A new primary may not have confirmed that yet, and so send an
  // older state. Only the relay lowers it, if the operator makes this node lead without those commits.
  Atomic<CommitNumber> shown_before_copy;

  // Only the relay changes these: the first commit that it last undid, by the cluster's term and its digest, and the
  // numbers that it undid. If another commit of that term then comes, this machine was restored with its memory and has
  // given numbers out twice. The last word is then the commit before those, whose tag their tickets have.
  Atomic<uint64_t> undone_term, undone_digest;
  Atomic<CommitNumber> undone_after, undone_to;
  Atomic<CommitNumber> reused_after;

  // shared/node.h. Only the relay sets a flag, after it has taken its lock (attach/relay_lock.h), and clears only `as_primary`. In an
  // onlooker's memory they show which of those locks its last look found.
  Atomic<uint32_t> opened;
  // Only the relay changes it, and before it sets `as_primary`. That flag counts only until this uptime, so a relay that dies shuts the session.
  Atomic<platform::Nanos> lease_end;

  // commit/write_gate.h. Only the relay changes these.
  Atomic<uint64_t> gate;
  Counter banned_at;
  BellState role_bell;
  Atomic<LogPosition> stalled_at;  // a hint: past a confirmed position at which a waiter has waited long

  // txn/forward/outbox.h. Only the relay changes these. It sets the first once, to a StagedAt, before it sets the second.
  Atomic<uint32_t> outbox;
  Atomic<uint32_t> may_forward;

  // log/kept_segments.h. Anyone raises the first. The relay sets the second before the third.
  Atomic<Generation> kept_from;
  Atomic<Incarnation> holder;
  Atomic<Generation> held_from;
  // Hints, one for each of the first few archivers: its incarnation, and the generation from which it holds the log, or 0.
  std::array<AtomicPair<Incarnation, Generation>, 4> archivers;
  Atomic<uint32_t> was_compacted;  // so the last close is to leave no log. Every later record says so

  // log/node_record.h. The first to date a record sets it, so containers that are told different ids still agree.
  Atomic<uint64_t> boot;

  alignas(128) AtomicPair<LogPosition> digest;  // as those at the top
  Counter commit_bytes;                         // in all, roughly: each orderer adds its own

  // shared/confirmed.h. Anyone raises them.
  alignas(128) AtomicLogPoint released;
  Atomic<CommitNumber> logged_confirmed;  // the highest that a record names

  // shared/commit_waiters.h. Anyone raises these too.
  static constexpr size_t commit_bell_count = 8;
  AtomicLogPoint announced;
  Atomic<CommitNumber> woken;  // nobody sleeps for a commit up to this one
  BellState confirmed_bell;
  std::array<BellState, commit_bell_count> commit_bells;

  // handle/freshness.h. Readers raise the first, and the relay the second.
  alignas(128) Atomic<uint64_t> read_index;
  Atomic<uint64_t> released_read_index;
  // Only the relay raises it. All that the primary had ordered when this read index was taken is confirmed here, or lost.
  Atomic<uint64_t> drained_read_index;
  Atomic<uint64_t> overdue_ticket;  // a hint: the last that `role` gave up waiting for
  // handle/outcomes.h. A reader raises it after a round, which has had the last word on the commits in doubt up to there.
  Atomic<LogPosition> doubts_settled_to;
  BellState readers_bell;
  alignas(128) BellState relay_bell;

  // For reports, from the relay. A reader may see a mixture of two addresses.
  alignas(128) Counter primary_confirmed;
  Counter primary_heard_at;
  std::array<Counter, 32> primary_address;

  // checkpoint/quorum_room.h. A hint, from the relay: how many pages enough of the other voters have room for. 0 if it does not know.
  Counter quorum_pages_max;
  Counter quorum_refusals;  // of commits for that, roughly, so that the relay can report them

  // commit/write_gate.h. A hint, which any writer raises: past a confirmed position, and the date at which a commit was waiting behind that.
  AtomicPair<LogPosition, int64_t> unanswered_since;
};

}  // namespace wharf
