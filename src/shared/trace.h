#pragma once

#include "platform/trace.h"
#include "shared/region.h"

namespace wharf {

// As platform::trace. A session stands for its host.
inline void trace(const Region& region, const char* stage, uint64_t subject = 0,
                  uint64_t detail = 0) noexcept {
  platform::trace(stage, region.header().session, subject, detail);
}

}  // namespace wharf
