#include "rollback_signs.h"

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

void RollbackSigns::check_commit(uint64_t tag, Nanos began) {
  if (began > outdated_at_.try_emplace(tag, not_yet).first->second)
    world_.violate("a commit that began after a sign of a rollback has an earlier commit's tag");
}

}  // namespace wharf::sim
