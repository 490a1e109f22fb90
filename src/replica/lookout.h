// Whether a relay stays awake. A quorum's commit would otherwise wait four times for one of its threads to be woken.
// That is worth a core only while commits come quickly (journal/quorum-latency.md).
#pragma once

#include <functional>

#include "shared/region.h"

namespace wharf::replica {

class Lookout {
 public:
  explicit Lookout(const Region& region) : region_(region) {}

  // See Replica::poll_news.
  bool poll(const std::function<bool()>& has_input);
  // Whether that came true while it stayed awake, which is for `longest` at most.
  bool await(const std::function<bool()>& has_input, platform::Nanos longest);

 private:
  bool is_load_heavy();

  const Region& region_;
  uint32_t signal_seen_ = 0;
  platform::Nanos judged_at_ = 0;
  CommitNumber judged_commit_ = 0;
  bool is_heavy_ = false;
};

}  // namespace wharf::replica
