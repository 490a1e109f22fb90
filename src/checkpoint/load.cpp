#include "checkpoint/load.h"

namespace wharf {
namespace {

constexpr double swept_scale = 1 << 20;
constexpr uint64_t widening_share = 16;
constexpr double windows_per_cap = 2.5;  // with fewer, a sweep that kept to its schedule would delay commits

// The horizon's own segment may be all but spent. On a full disk a sweep's many roots take their share too.
uint64_t cap_of(const Log& log) {
  const uint32_t count = log.segments().count_within_reach();
  const uint64_t segment_bytes = log.region().header().segment_bytes;
  return (count - 1) * segment_bytes - (count < log.segments().count_for_commits() ? segment_bytes / 2 : 0);
}

// Waiting lets more changes share each write, but gains little once the log is as long as the database. Padding holds no
// changes, so it does not count towards checkpoint_bytes, as far as the cap leaves room for that.
uint64_t window_of(const Log& log, uint64_t cap) {
  const Region& region = log.region();
  const uint64_t usual = region.header().checkpoint_bytes;
  const double with_padding = static_cast<double>(usual) / (1 - log.padding_share());
  const uint64_t longest =
      std::max(std::min(usual, cap / 2),
               static_cast<uint64_t>(std::min(with_padding, static_cast<double>(cap) / windows_per_cap)));
  const uint64_t main_bytes = uint64_t{region->checkpoint.room.end.load()} * region.page_bytes();
  const uint64_t limit = region->checkpoint.sweep.window_max.get();
  return std::min({std::max(main_bytes, usual * 3 / 16 + 1), longest, limit == 0 ? longest : limit});
}

}  // namespace

// Commits that nobody has flushed take room too, and could fill a small log during one slow flush.
Load current_load(const Log& log) {
  const Region& region = log.region();
  const SweepState& sweep = region->checkpoint.sweep;
  const LogPosition target = log.reset().target();
  const LogPosition horizon = log.reset().horizon_position();
  const bool sweeping = target > horizon;
  const LogPosition end = region->log.indexed.load();
  const uint64_t backlog = log.distance(horizon, end);
  const uint64_t cap = cap_of(log);
  return {.cap = cap,
          .window = window_of(log, cap),
          .backlog = backlog,
          .in_sweep = sweeping ? std::max<uint64_t>(log.distance(horizon, target), 1) : 0,
          .swept = sweeping ? static_cast<double>(sweep.swept.get()) / swept_scale : 0,
          .awaited = sweep.awaited.load() > horizon};
}

void narrow_window(const Log& log) {
  const Load load = current_load(log);
  log.region()->checkpoint.sweep.window_max.set(
      std::max<uint64_t>(std::min(load.window, load.backlog) / 2, log.region().header().segment_bytes));
}

void widen_window(const Region& region) {
  Counter& limit = region->checkpoint.sweep.window_max;
  const uint64_t wider = limit.get() + limit.get() / widening_share;
  limit.set(wider < region.header().checkpoint_bytes ? wider : 0);
}

void publish_swept(const Region& region, double swept) {
  region->checkpoint.sweep.swept.set(static_cast<uint64_t>(swept * swept_scale));
}

}  // namespace wharf
