// Reads again if a snapshot that the engine took for itself expires: on a full disk any checkpoint may end it.
#pragma once

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {

// `work` takes a new snapshot each time that it runs.
auto again_if_expired(const auto& work) {
  constexpr int tries_max = 32;
  for (int tries = 1;; ++tries) {
    try {
      return work();
    } catch (const Error& error) {
      if (error.code() != Errc::snapshot_expired || tries == tries_max) throw;
      reached("read.again_after_expiry");
    }
  }
}

}  // namespace wharf
