// The log has a page whole after a chain of small changes. Stored so, it would fill a block of a run until the
// next rewrite, and keep its zone's other changes out of the delta buffer. So a sweep compares it with the stored page.
#pragma once

#include "checkpoint/checkpoint_step.h"
#include "store/bundle.h"

namespace wharf {

// For one step, and for groups that the step has not yet changed.
class Shrinker {
 public:
  Shrinker(StepTools& tools, CheckpointStep& step);

  // Turns whole versions into changes, where those are much shorter. The versions must be the next after all that
  // is stored. Those of a page that cannot be built stay as they are, since a whole one mends it.
  void shrink(uint32_t group, GroupVersions& versions);

 private:
  bool read_stored(PageId id);

  const Region& region_;
  CheckpointStep& step_;
  StoredPages stored_;
  std::vector<char> page_;
};

}  // namespace wharf
