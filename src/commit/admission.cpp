#include "commit/admission.h"

#include <algorithm>

#include "base/hooks.h"
#include "log/traffic.h"
#include "shared/unflushed.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr Nanos pause_min = 2 * platform::millisecond;
// Stints of slow commits are cut short, so that all who wait are served in about this time.
constexpr Nanos round_time = 500 * platform::millisecond;
constexpr Nanos commit_cost = 100 * platform::microsecond;  // of a core's time, in a crowd

// A slow disk must get all that the cores can commit while it syncs, or each sync would serve only those few. One flush is
// under way while the next gathers.
uint64_t unflushed_max(const Region& region) {
  const Nanos flush = Traffic(region->flush.traffic).typical_flush();
  return std::max<uint64_t>(Admission::unflushed_per_core, 2 * flush / commit_cost) *
         platform::usable_cores();
}

}  // namespace

bool Admission::enter(bool may_have_stint) {
  leave();
  if (region_.slot_count() < crowd_slots_min && !sometimes("commit.in_crowd")) return false;
  const Nanos now = platform::now();
  const bool is_eager = now - std::exchange(returned_at_, now) < pause_min && may_have_stint;
  if (is_eager && commits_left_ > 0 && now - admitted_at_ < stint_time_) {
    reached("commit.in_stint");
    --commits_left_;
    return false;
  }
  const uint64_t waiters =
      sometimes("commit.in_long_queue") ? 4 * waiters_per_commit : single_.length() + for_stints_.length();
  const uint64_t commits =
      is_eager ? std::clamp<uint64_t>(waiters / waiters_per_commit, 1, stint_commits_max) : 1;
  commits_left_ = commits - 1;
  if (commits == 1) return single_.enter();
  admitted_at_ = now;
  stint_time_ = static_cast<Nanos>(round_time * TicketQueue::admitted_max / waiters);
  return for_stints_.enter(TicketQueue::admitted_max / commits);
}

void Admission::await(const Deadline& deadline) {
  (single_.has_entered() ? single_ : for_stints_).await(deadline);
  returned_at_ = admitted_at_ = platform::now();
}

void Admission::leave() noexcept {
  single_.leave();
  for_stints_.leave();
}

void Admission::note_ordered() noexcept {
  if (!single_.has_entered() && !for_stints_.has_entered()) return;
  if (unflushed_commits(region_) < unflushed_max(region_) && !sometimes("commit.flush_lags")) return leave();
  reached("commit.keeps_ticket");
}

void Admission::note_return() noexcept {
  leave();
  if (returned_at_ != 0) returned_at_ = platform::now();
}

}  // namespace wharf
