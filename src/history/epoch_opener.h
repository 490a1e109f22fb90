// Makes the first commit under a new tag record its epoch, and each commit store its nonce (history.h). That takes no lock, record or sync of its own: if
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
  uint64_t token_of(CommitNumber commit) const;  // for one that the last build has

 private:
  static constexpr uint32_t tries_max = 2;

  struct Setbacks {
    uint32_t lacked_room = 0;
    uint32_t failed_reads = 0;
  };

  void open_epoch(Committer& committer);
  void store_nonce(Committer& committer);
  static void edit_or_build_again(Committer& committer, Setbacks& setbacks, const auto& edit);

  uint64_t tag_ = 0;
  tree::Nonce nonce_ = 0;
  Setbacks with_epoch_, with_nonce_;
};

}  // namespace wharf
