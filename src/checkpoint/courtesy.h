// How a sweep that has time to spare keeps out of the way of a heavy load of commits, within one of its slices.
//
// The pace (checkpoint/pace.h) rests a sweep only between slices. But one slice may write a megabyte, which holds up the log's
// flushes for as long as several of them take. So its requests are spaced, less widely as the sweep falls behind.
//
// The kernel also wakes committers on the sweep's core at times, though others are idle, and leaves them waiting until the
// slice ends. So the sweep offers its core as it goes.
//
// All of this only saves time. journal/tail.md has the figures.
#pragma once

#include "shared/region.h"

namespace wharf {

class Courtesy {
 public:
  explicit Courtesy(const Region& region) : region_(region) {}

  // It does nothing outside these two. `lag` is the share of its pages by which the sweep is behind its schedule.
  void begin_slice(double lag);
  void end_slice() noexcept { until_ = napped_ = 0; }

  void offer_core();
  // Call it before each write until it is false. Each nap is shorter than anyone's patience with a checkpointer.
  bool nap();
  void note_request(uint64_t bytes);
  platform::Nanos time_napped() const { return napped_; }  // in this slice

 private:
  bool applies(platform::Nanos now) const;

  const Region& region_;
  double haste_ = 1;
  platform::Nanos until_ = 0;
  platform::Nanos napped_ = 0;
  platform::Nanos next_request_ = 0;
  platform::Nanos next_offer_ = 0;
};

}  // namespace wharf
