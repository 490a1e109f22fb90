#include "handle/given_positions.h"

#include <algorithm>
#include <mutex>

namespace wharf {

void GivenPositions::add(Position position, Audience audience) noexcept {
  const Given given{position, audience};
  const std::lock_guard lock(mutex_);
  if (given_.size() >= prune_at_) {
    const Given horizon{number_of(log_.reset().horizon_position()), everyone};
    given_.erase(given_.begin(), std::ranges::lower_bound(given_, horizon));
    prune_at_ = std::max(prune_at_min, 2 * given_.size());
  }
  const bool is_latest = given_.empty() || given_.back() < given;
  const auto at = is_latest ? given_.end() : std::ranges::lower_bound(given_, given);
  if (at != given_.end() && *at == given) return;
  try {
    given_.insert(at, given);
  } catch (const std::bad_alloc&) {
    return;  // it may follow a commit, and costs only a false alarm
  }
}

std::optional<GivenPositions::Audience> GivenPositions::find(Position position, Audience audience) {
  const std::lock_guard lock(mutex_);
  for (const Audience each : {everyone, audience}) {
    if (std::ranges::binary_search(given_, Given{position, each})) return each;
  }
  return std::nullopt;
}

}  // namespace wharf
