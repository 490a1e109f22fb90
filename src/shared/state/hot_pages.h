// The shared state of read/hot_pages.h. See shared/layout.h.
#pragma once

#include "shared/state/words.h"

namespace wharf {

struct HotPageState {
  static constexpr uint64_t wide_steps_min = 2, wide_steps_max = 16;

  // A hint: how much of the wide area is ready. Anyone raises it.
  Atomic<uint64_t> wide_steps;
};

}  // namespace wharf
