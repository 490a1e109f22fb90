#include "diag/waits.h"

#include "diag/tally.h"

namespace wharf::diag {

void WaitState::add(uint32_t slot, const PhaseTimes& times, uint64_t count, HostTime now) {
  const uint64_t period = period_at(now);
  if (const uint64_t marked = marked_period_.get();
      marked < period && marked_period_.compare_exchange(marked, period))
    mark(period);
  Shard& shard = shards_[slot % shards_.size()];
  Nanos whole = 0;
#pragma GCC unroll 16  // most phases are empty, so the loop itself was most of the cost
  for (size_t phase = 0; phase < times.size(); ++phase) {
    whole += times[phase];
    if (times[phase] >= platform::microsecond / 2)
      shard.microseconds[phase].add((times[phase] + platform::microsecond / 2) / platform::microsecond *
                                    count);
  }
  shard.counts[std::ranges::lower_bound(bucket_bounds, whole) - bucket_bounds.begin()].add(count);
}

[[gnu::cold, gnu::noinline]] void WaitState::mark(uint64_t period) {
  marks_[period % 2].store({period, total()});
}

WaitSums<uint64_t> WaitState::total() const {
  WaitSums<uint64_t> sums{};
  for (const Shard& shard : shards_) {
    for (size_t at = 0; at < sums.microseconds.size(); ++at)
      sums.microseconds[at] += shard.microseconds[at].get();
    for (size_t at = 0; at < sums.counts.size(); ++at) sums.counts[at] += shard.counts[at].get();
  }
  return sums;
}

// The mark is read before the totals, so none of them is below it.
WaitSums<uint64_t> WaitState::recent(HostTime now) const {
  for (const uint64_t period : {period_at(now) - 1, period_at(now)}) {
    const std::optional<Mark> mark = marks_[period % 2].load();
    if (!mark || mark->period != period) continue;
    WaitSums<uint64_t> sums = total();
    std::ranges::transform(sums.microseconds, mark->sums.microseconds, sums.microseconds.begin(),
                           std::minus());
    std::ranges::transform(sums.counts, mark->sums.counts, sums.counts.begin(), std::minus());
    return sums;
  }
  return {};
}

void FlushTimes::note(uint64_t durable, HostTime now) {
  End& end = ends_[count_.get() % ends_.size()];
  end.time.set(now);
  end.durable.set(durable);
  count_.set(count_.get() + 1);
}

uint64_t FlushTimes::time_since(uint64_t position, HostTime now) const {
  uint64_t time = now;
  const uint64_t count = count_.get();
  for (uint64_t back = 1; back <= std::min<uint64_t>(count, ends_.size()); ++back) {
    const End& end = ends_[(count - back) % ends_.size()];
    if (end.durable.get() < position) break;
    time = std::min(time, end.time.get());
  }
  return now - time;
}

}  // namespace wharf::diag
