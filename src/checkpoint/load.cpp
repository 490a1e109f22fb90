#include "checkpoint/load.h"

namespace wharf {
namespace {

constexpr double swept_scale = 1 << 20;

}  // namespace

Load current_load(const Log& log) {
  const Region& region = log.region();
  const SessionHeader& header = region.header();
  const SweepState& sweep = region->checkpoint.sweep;
  const LogPosition target = log.reset().target();
  const LogPosition horizon = log.reset().horizon_position();
  const bool sweeping = target > horizon;
  // A session begins in a new generation, and what that skips is no backlog.
  const LogPosition begin = sweeping ? horizon : std::max(horizon, start_of(header.first_generation));
  return {.cap = uint64_t{log.segments().count_for_commits()} * header.segment_bytes,
          .window = header.checkpoint_bytes,
          .backlog = log.distance(begin, region->flush.durable.load()),
          .in_sweep = log.distance(horizon, target),
          .swept = sweeping ? static_cast<double>(sweep.swept.get()) / swept_scale : 0,
          .awaited = sweep.awaited.load() > horizon};
}

void publish_swept(const Region& region, double swept) {
  region->checkpoint.sweep.swept.set(static_cast<uint64_t>(swept * swept_scale));
}

}  // namespace wharf
