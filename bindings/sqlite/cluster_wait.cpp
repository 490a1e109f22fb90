#include "sqlite/cluster_wait.h"

#include <utility>

#include "api/for_bindings.h"

namespace wharf::sqlite {
namespace {

// Even a connection with no busy timeout needs time for a round trip.
constexpr std::chrono::seconds grace{2};

thread_local ClusterWait* current = nullptr;

}  // namespace

ClusterWait::ClusterWait(Database database, const BusyHandler& handler)
    : handler_(handler),
      is_in_cluster_(presumed_role(database) != Role::lone),
      outer_(std::exchange(current, this)) {}

ClusterWait::~ClusterWait() {
  current = outer_;
}

std::chrono::nanoseconds ClusterWait::more_time() {
  const std::chrono::nanoseconds more = handler_.more_time();
  paid_until_ = Clock::now() + more;
  return more;
}

bool ClusterWait::charge() const {
  return handler_.charge(Clock::now() - paid_until_).has_value();
}

ClusterWait* ClusterWait::exchange_current(ClusterWait* next) {
  return std::exchange(current, next);
}

bool ClusterWait::is_over() {
  if (current == nullptr || !current->is_in_cluster_) return false;
  const std::chrono::nanoseconds owed = Clock::now() - current->paid_until_;
  const std::optional<std::chrono::nanoseconds> paid = current->handler_.charge(owed - grace);
  if (paid) current->paid_until_ += *paid;
  return !paid;
}

}  // namespace wharf::sqlite
