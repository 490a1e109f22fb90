// Decides how fast a background checkpoint writes.
//
// Under load a checkpoint is spread over as much of the log's growth as the cap allows. The next one then
// covers that much log, so more changes share each page write, and its pages lie closer together.
//
// Every page on its way to the disk delays the log's next flush. So pages go in small batches, one batch at
// a time, and fewer still after a batch that was slow. The further that puts the checkpoint behind, the less
// it gives way.
#pragma once

#include "pager/checkpoint_band.h"

namespace wharf {

// The share of the log's cap at which commits begin to be slowed.
inline constexpr double unthrottled_share = 0.8;

class CheckpointPacer {
 public:
  static constexpr size_t batch_pages_max = 128;

  explicit CheckpointPacer(const Log& log) : log_(log) {}

  void begin_band(Position origin, Position horizon, Position target, const Band& band);
  size_t next_batch(size_t pages_done);
  // How long to rest, given how long the batch before this one kept us waiting.
  platform::Nanos rest_after(platform::Nanos waited);

 private:
  double share_of_cap(Position begin, Position end) const;

  const Log& log_;
  Position target_ = 0;
  // These are shares of the log's cap.
  double unfreed_ = 0;          // the log from the band's start to the target
  double growth_at_start_ = 0;  // how far past the target the log should be when the band starts
  double growth_per_page_ = 0;

  double pressure_ = 0;  // 0 while on time; 1 if commits would be slowed before the band ends
  double window_ = 1;    // pages in a batch, as far as the disk's recent speed goes
  bool behind_ = false;
};

}  // namespace wharf
