// Decides how fast a background checkpoint writes.
//
// Every page on its way to the disk delays the log's next flush. So pages go in small batches, one batch at
// a time, in step with the commits, and fewer still after a batch that was slow. That lets the backlog grow,
// which is a help in itself: the longer a checkpoint's log, the more changes share a page write. As the
// backlog nears the size at which commits are slowed, the pacer gives way less and less.
#pragma once

#include "log/log.h"

namespace wharf {

// 0 while checkpoints keep up, and 1 when the backlog is so long that commits begin to be slowed.
double backlog_pressure(const Log& log);
uint64_t unthrottled_backlog_bytes(const Region& region);

class CheckpointPacer {
 public:
  static constexpr size_t batch_pages_max = 128;

  explicit CheckpointPacer(const Log& log) : log_(log) {}

  void begin_band(size_t pages, uint64_t log_bytes);
  size_t next_batch();
  // How long to rest, given how long the batch before this one kept us waiting.
  platform::Nanos rest_after(platform::Nanos waited);

 private:
  const Log& log_;
  double pages_per_byte_ = 0;
  Position paced_to_ = 0;  // the log's growth up to here is accounted for in pages_due_
  double pages_due_ = 0;
  double pressure_ = 0;
  double window_ = 1;  // pages in a batch, as far as the disk's recent speed goes
};

}  // namespace wharf
