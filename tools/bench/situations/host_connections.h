// Connections for the members of a gateway that has standbys.
#pragma once

#include "situations/hosts.h"

namespace bench::gateway {

// It moves to the next primary by itself, and runs a transaction again there only if that has not taken effect.
std::unique_ptr<Connection> connect_to_any_primary(const Hosts& hosts, const Store& store);
// Its reads on that host see all that the primary had acknowledged, as a report expects.
std::unique_ptr<Connection> connect_for_fresh_reads(const Hosts& hosts, size_t host, const Store& store);

}  // namespace bench::gateway
