// Draws the nonce of each commit (history/history.h).
//
// No two commits share one, since a machine may be saved and restored between any two, and its clocks need not show that
// (journal/rollbacks.md). Each build draws anew, since it may follow other commits than the last one did.
#pragma once

#include "commit/draft.h"
#include "tree/nonces.h"

namespace wharf {

// One for each committer.
class NonceSource {
 public:
  NonceSource(const Region& region, Draft& draft) : region_(region), draft_(draft) {}

  void begin_build() { nonce_.reset(); }
  // The nonce that this build must store, or 0 if it keeps the last. Within a build it gives the same each time.
  tree::Nonce fresh();
  tree::Nonce of_commit(CommitNumber seen);  // which is being built on that one: a fresh nonce, or the same
  void give_up() { gives_up_ = true; }  // until a commit is ordered, since the pages have no room for one
  void note_ordered() { gives_up_ = false; }
  tree::NoncesEnd& end() { return end_; }

 private:
  tree::Nonce draw();

  const Region& region_;
  Draft& draft_;
  std::optional<tree::Nonce> nonce_;
  tree::NoncesEnd end_;
  bool gives_up_ = false;
};

}  // namespace wharf
