// What a handle's readers and writers need on a node of a cluster, besides the gate and the quorum (src/commit).
#pragma once

#include "pager/pager.h"
#include "shared/node.h"
#include "wharf/wharf.h"

namespace wharf {

// For an open. Files from before the quorum whose place they have (files/quorum_file.h) would answer by themselves, so it
// waits until the relay has made them a standby. Only that, and a reader who asks for what is here, may have them sooner.
void await_membership(const Pager& pager, const Location& location);
// That reader waits here instead, before it is told which commit is the latest, or that one was lost.
void await_membership_for_final_answer(const Pager& pager);

// For an open too. A lagging standby may have been promoted while its primary had no session, so that asks for a round first.
void ask_if_replaced(const Pager& pager);

RoleInfo role_of(const Log& log);
bool wait_until_primary(Pager& pager, const Deadline& deadline);

// Returns once a snapshot at *confirmed* has every commit that had returned, on any host, before the call. On a node that
// awaits its relay that takes a *round*: the reader takes a ticket, and the relay releases that after the primary, and with a
// quorum a majority, has answered a later message. Errc::busy at the deadline, or at once for an onlooker, who cannot ask.
void await_latest(const Pager& pager, const Deadline& deadline);

// Every reader whose answers count at once takes its snapshot through this, unless it has asked for a local read. An onlooker
// learns what its host has become only as it pins, so it is judged after that.
template <class Pin>
void pin_latest(const Pager& pager, const Pin& pin) {
  const auto ask = [&] {
    const Region& region = pager.log().region();
    if (may_be_replaced(region) || awaits_relay(region)) await_latest(pager, pager.deadline());
  };
  const bool looks_on = pager.log().is_followed();
  if (!looks_on) ask();
  pin();
  if (looks_on) ask();
}
// The same for a reader that names no freshness, and cannot write. Only that obeys Options::local_reads.
template <class Pin>
void pin_by_default(const Pager& pager, const Pin& pin) {
  pager.options().local_reads ? pin() : pin_latest(pager, pin);
}

// An earlier session of a quorum's host may have shown commits whose confirmation it did not live to log. That is in doubt until
// all that the session began with is confirmed, or a round has been answered. This asks for one if so, and says whether it did.
bool ask_about_inherited_tail(const Pager& pager);
// For a local read, which must not go back: waits until the doubt is over, and gives Errc::busy at the timeout.
void await_inherited_tail(const Pager& pager);

// Errc::busy for an onlooker beside writers, whose commits in doubt it cannot settle.
void check_can_settle(const Pager& pager);
void await_at_least(Pager& pager, const Freshness& freshness);  // until a snapshot would have that commit

// Returns the first answer of `find` that is not Fate::pending, or its last at the deadline.
Finding await_settled(Pager& pager, const std::function<Finding()>& find, const Deadline& deadline);
// Before a transaction is ordered: Errc::outcome_unknown if it must first hear of lost deferred commits (deferrals.h).
// One that gives no ticket vouches only for itself, so just the first of those is refused.
void report_lost_deferrals(Pager& pager, const Committer& committer, bool gives_ticket,
                           const Deadline& deadline);
// For a close: Errc::outcome_unknown unless the handle's last deferred commit is confirmed by the deadline.
void await_deferred(Pager& pager, const Deadline& deadline);
// For a commit that was undone here. Errc::not_primary once the history has gone on without it, and else outcome_unknown.
[[noreturn]] void fail_as_history_says(Pager& pager, Ticket ticket, const Deadline& deadline);

}  // namespace wharf
