// Keeps a quorum's database from outgrowing the disks of most voters. See checkpoint/quorum_room.h.
#pragma once

#include "host/real_engine.h"
#include "net/relay.h"

namespace wharf::cluster {

// Tells the peers what this host has room for, and this host's writers what the peers have. Every host does so, since any may
// be the next primary.
void tend_capacity(const RealEngine& engine, Relay& relay);

}  // namespace wharf::cluster
