// Makes the first commit under a new tag record its epoch (history.h). That takes no lock, record or sync of its own: if
// several commits race to be first, each builds the same edits, and the losers build again without them.
#pragma once

#include "commit/committer.h"

namespace wharf {

// One for each commit, over all its builds.
class EpochOpener {
 public:
  // Call it at the end of each build. No commit fails for the sake of the history: on a full disk the oldest epochs are
  // forgotten, and if their tree cannot be read, so is the one that has just ended. To take back edits that led
  // there it throws Overtaken, and the commit is built again.
  void finish_build(Committer& committer);
  uint64_t tag() const { return tag_; }  // of the epoch that the last build belongs to

 private:
  static constexpr uint32_t tries_max = 2;

  uint64_t tag_ = 0;
  uint32_t lacked_room_ = 0;
  uint32_t failed_reads_ = 0;
};

}  // namespace wharf
