#include "checkpoint/load.h"

namespace wharf {
namespace {

constexpr double swept_scale = 1 << 20;
constexpr uint64_t widening_share = 16;

// Waiting lets more changes share each write, but gains little once the log is as long as the database.
uint64_t window_of(const Region& region) {
  const uint64_t longest = region.header().checkpoint_bytes;
  const uint64_t main_bytes = uint64_t{region->checkpoint.room.end.load()} * region.page_bytes();
  const uint64_t limit = region->checkpoint.sweep.window_max.get();
  return std::min(std::clamp(main_bytes, longest * 3 / 16 + 1, longest), limit == 0 ? longest : limit);
}

}  // namespace

// Commits that nobody has flushed take room too, and could fill a small log during one slow flush.
Load current_load(const Log& log) {
  const Region& region = log.region();
  const SessionHeader& header = region.header();
  const SweepState& sweep = region->checkpoint.sweep;
  const LogPosition target = log.reset().target();
  const LogPosition horizon = log.reset().horizon_position();
  const bool sweeping = target > horizon;
  const LogPosition end = region->log.indexed.load();
  const uint64_t backlog = log.distance(horizon, end);
  // The horizon's own segment may be all but spent.
  return {.cap = uint64_t{log.segments().count_for_commits() - 1} * header.segment_bytes,
          .window = window_of(region),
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
