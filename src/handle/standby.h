// What a handle's readers and writers need on a node of a cluster, besides the gate and the quorum (src/commit).
#pragma once

#include "handle/freshness.h"
#include "handle/handle.h"
#include "shared/node.h"
#include "wharf/wharf.h"

namespace wharf {

RoleInfo role_of(const Log& log);  // as far as this host knows
// The same, but a quorum's primary counts as a standby unless a majority still follows it. That takes a round.
RoleInfo proven_role_of(const Log& log);
bool wait_until_primary(Handle& handle, const Deadline& deadline);

// Returns the first answer of `find` that is not Fate::pending, or its last at the deadline.
Finding await_finding(Handle& handle, const std::function<Finding()>& find, const Deadline& deadline);
// Before a transaction is ordered: Errc::outcome_unknown if it must first hear of lost deferred commits (deferrals.h).
// One that gives no ticket vouches only for itself, so just the first of those is refused. One that `is_forwarded` does not
// follow this tenure's commits in any log, so it waits for those too.
void report_lost_deferrals(Handle& handle, const Committer& committer, bool gives_ticket,
                           const Deadline& deadline, bool is_forwarded = false);
// For a close: Errc::outcome_unknown unless the handle's last deferred commit is confirmed by the deadline.
void await_deferred(Handle& handle, const Deadline& deadline);
// For a commit that was undone here. Errc::not_primary once the history has gone on without it, and else outcome_unknown.
[[noreturn]] void fail_as_history_says(Handle& handle, Ticket ticket, const Deadline& deadline);

}  // namespace wharf
