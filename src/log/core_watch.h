// Whether the cores stay taken, as the flush thread sees it. A spinner finds that out by losing its core, which costs a commit
// a time slice. So once they do, or if nobody may spin anyway, it asks the
// kernel instead, and keeps everyone from trying until a core has time to spare. This only saves time (journal/ordinary-machines.md).
#pragma once

#include "shared/spinner.h"

namespace wharf {

// For one thread.
class CoreWatch {
 public:
  explicit CoreWatch(SpinState& state) : spinner_(state) {}

  bool cores_stay_taken();  // before each flush

 private:
  struct Reading {
    platform::Nanos at;
    platform::Nanos idle;
  };

  Spinner spinner_;
  std::optional<Reading> last_;
  platform::Nanos read_at_ = 0;
  bool is_full_ = false;
};

}  // namespace wharf
