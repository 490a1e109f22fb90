// The shared state of read/wide_area.h. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

struct WideAreaState {
  static constexpr uint64_t steps_min = 2, steps_max = 16;

  // A hint: how much of the wide area is ready. Anyone raises it.
  Atomic<uint64_t> steps;
};

}  // namespace wharf
