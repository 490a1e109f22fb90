#include "rollback_signs.h"

#include "tree/nonces.h"
#include "world.h"

namespace wharf::sim {
namespace {

constexpr Nanos not_yet = INT64_MAX;

}  // namespace

void RollbackSigns::give_one() {
  if (world_.random.one_in(2)) {
    world_.trace("the clock is set forward");
    date_ahead_ += 50 * millisecond;
  } else {
    world_.trace("the machine has a new generation");
    ++reseeds_;
    ++device_events_;
  }
  for (auto& [tag, outdated_at] : outdated_at_) outdated_at = std::min(outdated_at, world_.now());
}

uint64_t RollbackSigns::draw_for_new_nonce() {
  for (;;) {
    const uint64_t value = world_.random.next();
    if (drawn_.insert(value % ((1U << tree::nonce_bits) - 1)).second)
      return value;  // as NonceSource reduces it
  }
}

void RollbackSigns::check_commit(uint64_t epoch, Nanos began) {
  if (began > outdated_at_.try_emplace(epoch >> tree::nonce_bits, not_yet).first->second)
    world_.violate("a commit that began after a sign of a rollback has an earlier commit's tag");
  if (world_.plan.checks_nonces && !seen_.insert(epoch).second)
    world_.violate("commits share a nonce, though a snapshot could have been restored between them");
}

}  // namespace wharf::sim
