// The kinds of word that the shared state is made of. shared/layout.h has the rules for all of them.
#pragma once

#include <array>

#include "platform/atomic.h"
#include "shared/generation.h"
#include "shared/lease.h"

namespace wharf {

using platform::Atomic;
using platform::AtomicPair;
using platform::Counter;
using platform::Pair;

// Names one opening of the database by one process. Never 0, and never used again.
using Incarnation = uint64_t;

}  // namespace wharf
