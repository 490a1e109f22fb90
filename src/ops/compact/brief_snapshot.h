// Compaction reads in short snapshots, and in a new one if that expires.
#pragma once

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "handle/again_if_expired.h"
#include "handle/lane.h"

namespace wharf::ops {

// `read` may run more than once. The lane is left with no snapshot.
auto in_snapshot(Lane& lane, const auto& read, Start start = Start::ordered) {
  return again_if_expired([&] {
    lane.pin(start);
    const ScopeExit unpin([&]() noexcept { lane.unpin(); });
    reached("compact.took_snapshot");
    return read(lane);
  });
}

}  // namespace wharf::ops
