// Compaction reads in short snapshots, and in a new one if that expires: on a full disk any checkpoint may end it.
#pragma once

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "pager/lane.h"

namespace wharf::ops {

auto again_if_expired(const auto& work) {
  constexpr int tries_max = 32;
  for (int tries = 1;; ++tries) {
    try {
      return work();
    } catch (const Error& error) {
      if (error.code() != Errc::snapshot_expired || tries == tries_max) throw;
      reached("compact.snapshot_expired");
    }
  }
}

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
