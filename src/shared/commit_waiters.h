// How those who wait for a confirmation sleep, and are woken. Every sleep has a timeout, so this only saves time.
//
// One who waits for a commit of its own sleeps on that number's channel, and so sleeps through the commits before it. To
// wake a sleeper takes about 10 us, in which a relay would send and confirm nothing. So it wakes only a few, and each of those
// wakes a few more. Every later announcement helps too, in case they have all stopped.
#pragma once

#include "shared/bell.h"
#include "shared/region.h"

namespace wharf {

class CommitWaiters {
 public:
  static constexpr CommitNumber any_commit = 0;

  // Make one before looking at what is confirmed.
  class Sleep {
   public:
    Sleep(const Region& region, CommitNumber awaited);
    void take(platform::Nanos longest) const;

   private:
    const Region& region_;
    uint32_t channels_;
    Bell bell_;
    uint32_t signal_ = bell_.signal();
  };

  explicit CommitWaiters(const Region& region) : region_(region), node_(region->node) {}

  void announce(LogPoint confirmed) const noexcept;
  void wake_everyone() const noexcept;  // after anything unusual

 private:
  void wake_some() const noexcept;

  const Region& region_;
  NodeState& node_;
};

}  // namespace wharf
