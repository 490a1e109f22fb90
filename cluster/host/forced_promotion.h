// `wharf cluster promote --accept-loss` in a quorum, which makes this host the only member.
//
// It is refused while a host that this one can reach has a primary, or while etcd shows that one can be elected. If etcd has lost
// its data it shows nothing, and hosts that are out of reach may go on confirming. The database is then forked (fork.h), unless
// every other voter has answered that it has no primary.
#pragma once

#include "host/commands.h"
#include "host/enrolment.h"
#include "net/relay.h"

namespace wharf::cluster {

// The command's side.
std::string force_promotion(const Target& target, const Enrolment& enrolment);

// The relay's answer to order::greet_peers. That can take seconds, in which it calls `meanwhile` again and again.
std::string greet_peers(const Relay& relay, const std::function<void()>& meanwhile);

}  // namespace wharf::cluster
