// Some disks allow so many requests in each period, serve those at once, and then stall until the next. Flushes
// that are spaced evenly stay under that cap. This learns the spacing from the stalls, and nothing's safety
// rests on it. journal/capped-disks.md has the figures.
#pragma once

#include "log/flush_rule.h"
#include "shared/layout.h"

namespace wharf {

class DiskCap {
 public:
  explicit DiskCap(DiskCapState& state) : state_(state) {}

  // From the start of one flush to that of the next; 0 unless the disk is capped.
  platform::Nanos spacing() const { return as_duration(state_.spacing_ns.get()); }
  bool has_stalled_since(uint64_t time) const { return state_.stall_ended_at.get() >= time; }
  struct Flush {
    uint64_t ended_at = 0;
    platform::Nanos silence = 0;         // for how long it was at the disk while no other ended
    platform::Nanos typical = 0;         // of earlier ones
    platform::Nanos write_interval = 0;  // of a limit that all writers are known to have; see log/io_limit.h
  };
  void note(const Flush& flush);

 private:
  platform::Nanos end_burst(const Flush& flush);

  DiskCapState& state_;
};

}  // namespace wharf
