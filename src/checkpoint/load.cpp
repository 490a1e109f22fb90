#include "checkpoint/load.h"

namespace wharf {
namespace {

constexpr double swept_scale = 1 << 20;
constexpr uint64_t widening_share = 16;
constexpr double windows_per_cap = 2.5;  // with fewer, a sweep that kept to its schedule would delay commits
constexpr uint64_t windows_per_log = 3;  // a log that keeps to the schedule takes a little under so many
constexpr double large_record_bytes = 64 << 10;

// The horizon's own segment may be all but spent. On a full disk a sweep's many roots take their share too.
uint64_t cap_of(const Log& log) {
  const uint32_t count = log.segments().count_within_reach();
  const uint64_t segment_bytes = log.region().header().segment_bytes;
  return (count - 1) * segment_bytes - (count < log.segments().count_for_commits() ? segment_bytes / 2 : 0);
}

// A log must be zeroed as it grows, which slows the flushes of small commits (journal/narrow-window.md). So they start with a narrow
// window, and widen it by a small share of what they log. Large records widen it at once, as does room that the log already has.
uint64_t earned_window(const Log& log, uint64_t narrowest, LogPosition end) {
  const Region& region = log.region();
  const Generation first = std::min(region.header().first_generation, generation_of(end));
  const auto logged = static_cast<double>((generation_of(end) - first) * region.header().segment_bytes);
  const double record_bytes = logged / static_cast<double>(std::max<uint64_t>(region->log.records.get(), 1));
  const uint64_t room = uint64_t{region->segments.count.load()} * region.header().segment_bytes;
  return std::max(
      narrowest + static_cast<uint64_t>(logged * std::min(record_bytes / large_record_bytes, 1.0)),
      room / windows_per_log);
}

// Waiting lets more changes share each write, but gains little once the log is as long as the database. Padding holds no
// changes, so it does not count towards checkpoint_bytes, as far as the cap leaves room for that.
uint64_t window_of(const Log& log, uint64_t cap, LogPosition end) {
  const Region& region = log.region();
  const uint64_t usual = region.header().checkpoint_bytes;
  const double with_padding = static_cast<double>(usual) / (1 - log.padding_share());
  const uint64_t longest =
      std::max(std::min(usual, cap / 2),
               static_cast<uint64_t>(std::min(with_padding, static_cast<double>(cap) / windows_per_cap)));
  const uint64_t main_bytes = uint64_t{region->checkpoint.room.end.load()} * region.page_bytes();
  const uint64_t limit = region->checkpoint.sweep.window_max.get();
  const uint64_t narrowest = usual * 3 / 16 + 1;
  return std::min({std::max(main_bytes, narrowest), earned_window(log, narrowest, end), longest,
                   limit == 0 ? longest : limit});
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
          .window = window_of(log, cap, end),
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
