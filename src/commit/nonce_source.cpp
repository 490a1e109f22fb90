#include "commit/nonce_source.h"

#include "base/hooks.h"
#include "platform/process.h"
#include "shared/node.h"
#include "store/root.h"

namespace wharf {

// Programs of release 0.8 cannot read a ticket that has a nonce, so a cluster begins only once it has none of those.
tree::Nonce NonceSource::draw() {
  if (gives_up_ || sometimes("commit.no_nonce") ||
      (region_->history.may_draw_nonces.load() == 0 && is_of_cluster(region_) &&
       tree::read_root_record(draft_).nonces_from == 0))
    return 0;
  region_->checkpoint.require(nonces_feature);
  return platform::processor_random() % ((1U << tree::nonce_bits) - 1) + 1;
}

tree::Nonce NonceSource::fresh() {
  if (!nonce_) nonce_ = draw();
  return *nonce_;
}

tree::Nonce NonceSource::of_commit(CommitNumber seen) {
  const tree::Nonce own = fresh();
  return own != 0 ? own : tree::nonce_of(draft_, seen).value_or(0);
}

}  // namespace wharf
