#include "replica/lookout.h"

#include <utility>

#include "shared/bell.h"

namespace wharf::replica {
namespace {

constexpr platform::Nanos verdict_gap = 10 * platform::millisecond;
constexpr platform::Nanos heavy_commit_gap = 100 * platform::microsecond;
constexpr platform::Nanos lookout_max = 600 * platform::microsecond;

}  // namespace

bool Lookout::poll(const std::function<bool()>& has_input) {
  const auto has_news = [&] {
    const uint32_t signal = Bell(region_->node.relay_bell).signal();
    const bool has_rung = std::exchange(signal_seen_, signal) != signal;
    return has_input() || has_rung;
  };
  return await(has_news, lookout_max);
}

bool Lookout::await(const std::function<bool()>& has_input, platform::Nanos longest) {
  const Spinner spinner(region_->flush.spin);
  return is_load_heavy() && spinner.is_allowed() && spinner.until(has_input, longest);
}

bool Lookout::is_load_heavy() {
  const platform::Nanos now = platform::now();
  if (now - judged_at_ < verdict_gap) return is_heavy_;
  const CommitNumber last = region_->log.indexed.point().commit;
  const uint64_t enough = (now - std::exchange(judged_at_, now)) / heavy_commit_gap;
  is_heavy_ = last >= std::exchange(judged_commit_, last) + enough;
  return is_heavy_;
}

}  // namespace wharf::replica
