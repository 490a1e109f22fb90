#include "read/wide_area.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint64_t slots_per_step = 2;
constexpr uint64_t file_share = 32, memory_share = 64;

}  // namespace

// Without huge pages, each process would take a fault for each place, which costs more than the place saves.
void WideArea::widen(const Region& region, uint64_t file_bytes) {
  Atomic<uint64_t>& ready = region->wide_area.steps;
  const uint64_t step_bytes = region.hot_step_bytes();
  uint64_t wanted = std::min(
      {WideAreaState::steps_max, region.slot_count() / slots_per_step, file_bytes / file_share / step_bytes});
  if (wanted > ready.load()) wanted = std::min(wanted, platform::memory_limit() / memory_share / step_bytes);
  if (sometimes("hot_pages.widens_early"))
    wanted = std::min(ready.load() + WideAreaState::steps_min, WideAreaState::steps_max);
  if (wanted < WideAreaState::steps_min) return;
  for (uint64_t next; (next = ready.load()) < wanted; ready.raise(next + 1))
    platform::make_huge_page(region.make_wide_hot_area() + next * step_bytes, step_bytes);
}

bool WideArea::follow_widening() noexcept {
  const uint64_t steps = std::min(region_->wide_area.steps.load(), WideAreaState::steps_max);
  if (steps <= steps_seen_) return false;
  steps_seen_ = steps;
  return region_.errors().attempt("memory.map", [&] {
    area_ = {region_.make_wide_hot_area(), steps * region_.hot_step_bytes()};
  });
}

}  // namespace wharf
