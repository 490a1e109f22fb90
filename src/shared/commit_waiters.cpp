#include "shared/commit_waiters.h"

#include <algorithm>

#include "shared/trace.h"

namespace wharf {
namespace {

constexpr uint64_t channels_per_bell = 32;
constexpr uint64_t commit_channels = channels_per_bell * NodeState::commit_bell_count;
constexpr int commit_fan_out = 4;

BellState& bell_of_commit(NodeState& node, CommitNumber number) {
  return node.commit_bells[number % commit_channels / channels_per_bell];
}

// Two that shared a channel could take each other's wakings.
bool has_own_channel(const NodeState& node, CommitNumber number) {
  const CommitNumber woken = node.woken.load();
  return number > woken && number - woken <= commit_channels;
}

}  // namespace

CommitWaiters::Sleep::Sleep(const Region& region, CommitNumber awaited)
    : region_(region),
      channels_(has_own_channel(region->node, awaited) ? 1U << awaited % channels_per_bell
                                                       : platform::all_channels),
      bell_(channels_ == platform::all_channels ? region->node.confirmed_bell
                                                : bell_of_commit(region->node, awaited)) {}

void CommitWaiters::Sleep::take(platform::Nanos longest) const {
  bell_.wait(signal_, longest, channels_);
  if (channels_ != platform::all_channels) CommitWaiters(region_).wake_some();
}

void CommitWaiters::announce(LogPoint confirmed) const noexcept {
  const bool is_news = node_.announced.raise(confirmed);
  if (is_news) trace(region_, "confirm", confirmed.commit);
  wake_some();
  if (is_news) Bell(node_.confirmed_bell).ring();
}

void CommitWaiters::wake_everyone() const noexcept {
  for (BellState& bell : node_.commit_bells) Bell(bell).ring();
  Bell(node_.confirmed_bell).ring();
}

// Where cores are short, each who is woken would wait for one before it woke the next.
void CommitWaiters::wake_some() const noexcept {
  const CommitNumber announced = node_.announced.point().commit;
  CommitNumber woken = std::max(node_.woken.load(), announced - std::min(announced, commit_channels));
  if (woken >= announced) return;
  int left = Spinner(region_->flush.spin).is_allowed() ? commit_fan_out : platform::all_waiters;
  while (woken < announced) {
    const CommitNumber first = woken + 1;
    woken = std::min(announced, first | (channels_per_bell - 1));
    const uint32_t channels = (2U << woken % channels_per_bell) - (1U << first % channels_per_bell);
    left -= Bell(bell_of_commit(node_, first)).ring_for(left, channels);
    if (left <= 0) return;
    node_.woken.raise(woken);
  }
}

}  // namespace wharf
