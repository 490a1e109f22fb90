// Notices that the machine may have been rolled back with its memory, and then draws a new tag for the session's commits
// (history/history.h). The commits of the undone time had the old tag, so their tickets cannot pass for later commits.
//
// A false alarm costs one row in the list of epochs. journal/rollbacks.md says what gives no sign.
#pragma once

#include <optional>

#include "platform/process.h"
#include "platform/vm_generation.h"
#include "shared/region.h"

namespace wharf {

// The next commit that is built begins a new epoch. Any process may call it at any time.
void renew_epoch(const Region& region);

// One for each committer.
class RollbackWatch {
 public:
  static void start(const Region& region);  // for a first opener

  void look(const Region& region);  // before each try of a commit reads the tag

 private:
  void check_clock(const Region& region, platform::Nanos uptime);
  void check_generation(const Region& region, platform::Nanos uptime);

  std::optional<int64_t>
      own_setting_;  // of the clock, when this committer last compared it with the session's
  platform::ReseedCounter reseeds_;
  platform::Nanos blind_until_ = 0;  // after it could not count the device events
};

}  // namespace wharf
