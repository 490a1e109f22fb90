// What a relay asks its peers before it joins them.
#pragma once

#include "net/relay.h"

namespace wharf::cluster {

// The URLs in a member's greeting.
std::vector<std::string> etcd_urls_of(const Greeting& greeting);

// Whether a peer that has greeted so shows that the database has a quorum. A relay that was left running after its cluster had ended
// does not, since etcd then says that it has no record.
bool shows_quorum(const RelayOptions& options, const Greeting& greeting);
// Asks etcd, or else each address that there is to join, and waits for the answers. Throws Refused.
bool finds_quorum(const RelayOptions& options);
// Before a quorum is founded. Throws Refused if a host that there is to join is in one, of which etcd has lost the record.
void check_no_peer_has_a_quorum(const RelayOptions& options);
// Whether a relay with this one's name answers at another address. Throws Refused if one there has another key.
bool finds_twin(const RelayOptions& options, const std::string& address);
// Greets them all at once, at every place that each stands for, and gives the answers by address. Throws Refused if a host has another release or key, and so cannot say whether
// it has a primary. `meanwhile` is called again and again until then. With `outlasts_a_lease`, a host counts as silent only once it has
// been asked without a break for longer than a lagging primary's lease, even if it refuses connections. At the addresses of `removed` hosts, another
// key counts as silence, since a new key is how such a host is shut out.
std::map<std::string, Greeting> greet_before_promotion(RelayOptions options,
                                                       const std::set<std::string>& addresses,
                                                       const std::set<std::string>& removed,
                                                       const std::function<void()>& meanwhile,
                                                       bool outlasts_a_lease = false);
std::string is_in_unlisted_quorum(const Name& peer);  // for the operator

}  // namespace wharf::cluster
