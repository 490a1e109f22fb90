// A dead process's locks last until the kernel has freed its memory, which may be a little after it has been reaped.
#pragma once

#include "platform/process.h"

namespace wharf {

// Gives such a process about a second. False if `is_in_the_way` still says yes then. It counts its looks and not the time,
// so that a caller who is paused meanwhile does not give up early.
[[nodiscard]] bool outwait_the_dying(const auto& is_in_the_way) {
  constexpr int looks_max = 200;
  for (int looks = 0; is_in_the_way(); ++looks) {
    if (looks == looks_max) return false;
    platform::sleep_for(5 * platform::millisecond);
  }
  return true;
}

}  // namespace wharf
