// On a node of a cluster, a commit that is durable may still have to wait for the standbys (shared/confirmed.h).
#pragma once

#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

constexpr platform::Nanos quorum_stall_time =
    platform::second;  // after which no more commits are put in doubt

// An Errc::outcome_unknown for a position that was undone. The commit may yet come back from another node, so only the
// history can say what became of it.
struct TakenBack : Error {
  using Error::Error;
};

// Returns once `position` is confirmed. Otherwise Errc::outcome_unknown. `own` is as for await_confirmed_past.
void await_quorum(const Region& region, LogPosition position, CommitNumber own, const Deadline& deadline);
[[noreturn]] void fail_unconfirmed(std::string_view path);  // the same
// The same for a wait that has timed out. No more commits are ordered until one is confirmed.
[[noreturn]] void give_up_on_quorum(const Region& region);

}  // namespace wharf
