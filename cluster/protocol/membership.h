// How an open primary brings the voters into line with the operator's wishes. Every change is an election, in
// which the old voters report and the new ones sync the first commit.
#pragma once

#include "protocol/leader.h"

namespace wharf::cluster {

// What a relay knows of the hosts besides the protocol. No safety rests on it.
struct Hints {
  Names failing_disks;
};

// The election that the primary wants.
struct Plan {
  Name primary;
  Names voters;
  Names uncounted;  // as in the message of that name
};

// Those of the `absent` that a term with these voters leaves uncounted.
Names to_leave_uncounted(const Record& record, const Names& voters, const Names& absent);

// None if nothing is to change, or if that election might not succeed.
std::optional<Plan> plan_election(const Context& context, const Record& record, const Leader& leader,
                                  const Hints& hints);

}  // namespace wharf::cluster
