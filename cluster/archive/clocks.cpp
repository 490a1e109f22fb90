#include "archive/clocks.h"

#include <ctime>
#include <fstream>
#include <map>

#include "archive/catalog.h"
#include "base/checksum.h"

namespace wharf::archive {
namespace {

constexpr int64_t step_ignored_max = 1000;
constexpr uint64_t note_gap = 60 * 60 * 1000;

using Readings = std::vector<ClockName>;

int64_t minus(uint64_t one, uint64_t other) {
  return static_cast<int64_t>(one - other);
}

uint64_t less(uint64_t time, uint64_t span) {
  return time - std::min(time, span);
}

// A time namespace shifts the uptime. With no /proc, no other process's uptime is taken for this one's.
uint64_t identify_boot() {
  std::string text;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), text);
  if (text.empty()) return platform::random_u64();
  std::string offsets;
  std::getline(std::ifstream("/proc/self/timens_offsets"), offsets, '\0');
  return checksum(text + offsets);
}

uint64_t uptime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec * 1000 + time.tv_nsec / platform::millisecond;
}

// How far the date was set forward between two readings of one boot, or 0 if hardly at all.
int64_t step_between(const ClockName& before, const ClockName& after) {
  const int64_t step = minus(after.time, before.time) - minus(after.uptime, before.uptime);
  return std::abs(step) > step_ignored_max ? step : 0;
}

// Whether its host was the one that dated the commits.
bool is_writers(const ClockName& reading) {
  return reading.commit != 0;
}

bool agree(const ClockName& one, const ClockName& other) {
  return step_between(one, other) == 0 && is_writers(one) == is_writers(other);
}

// Each boot's readings, in their order.
std::map<uint64_t, Readings> by_boot(const Readings& readings) {
  std::map<uint64_t, Readings> boots;
  for (const ClockName& reading : readings) boots[reading.boot].push_back(reading);
  for (auto& [boot, own] : boots) std::ranges::sort(own, {}, &ClockName::uptime);
  return boots;
}

// Those between two others that say the same.
std::vector<std::string> needless_among(const Readings& own) {
  std::vector<std::string> names;
  for (size_t kept = 0, at = 1; at + 1 < own.size(); ++at) {
    if (agree(own[kept], own[at]) && agree(own[at], own[at + 1]) && agree(own[kept], own[at + 1])) {
      names.push_back(spelled(own[at]));
    } else {
      kept = at;
    }
  }
  return names;
}

// A writer's clock from one step to the next.
struct Run {
  Range shown;        // the times that it may have shown
  Range commits;      // that it may have dated
  CommitNumber last;  // at its first reading
  RecordTime began;   // by then it was a writer's
  Range repeated{};   // of the times shown, those that had come before
  Range skipped{};    // by the step that ends it
};

// If no archiver saw a step, it is taken to lie no further before the next reading than its own size.
// Otherwise a small correction would put all the time without an archiver in doubt.
void add_runs(const Readings& own, std::vector<Run>& runs) {
  for (size_t at = 0; at < own.size(); ++at) {
    const ClockName before = at == 0 ? ClockName() : own[at - 1], &after = own[at];
    if (!is_writers(after)) continue;
    const uint64_t unseen = after.uptime - before.uptime;
    if (!is_writers(before)) {
      runs.push_back({{less(after.time, unseen), UINT64_MAX}, {0, UINT64_MAX}, after.commit, after.time});
      continue;
    }
    const int64_t step = step_between(before, after);
    if (step == 0) continue;
    const RecordTime left = before.time + unseen;
    const uint64_t slack = std::min<uint64_t>(unseen, std::abs(step));
    Run& run = runs.back();
    run.shown.high = left;
    run.commits.high = after.commit;
    if (step > 0) run.skipped = {less(left, slack), after.time};
    const RecordTime first = less(after.time, step < 0 ? slack : 0);
    runs.push_back({{first, UINT64_MAX},
                    {before.commit, UINT64_MAX},
                    after.commit,
                    first,
                    {first, step < 0 ? left : 0}});
  }
}

}  // namespace

// A process that is paused between its looks at the two clocks would see a step.
ClockName read_clock() {
  static const uint64_t boot = identify_boot();
  for (;;) {
    const ClockName reading{.boot = boot, .uptime = uptime(), .time = record_time_now()};
    if (uptime() - reading.uptime < step_ignored_max / 10) return reading;
  }
}

void ClockNotes::note(const ClockName& reading, bool insists) {
  const std::optional<ClockName> before = std::exchange(before_, reading);
  const bool has_changed = before && !agree(*before, reading);
  if (before && !has_changed && !insists && reading.uptime < stored_at_ + note_gap) return;
  stored_at_ = reading.uptime;
  if (has_changed) put_object(store_, spelled(*before), {});
  put_object(store_, spelled(reading), {});
  store_.remove(needless_among(by_boot(names_in<ClockName>(store_))[reading.boot]));
}

// Readings of different boots are never compared, since a leap between them looks like time that passed.
RecordTime time_surely_ago(Store& store, std::chrono::milliseconds age, const ClockName& now) {
  if (age.count() == 0) return now.time;
  Readings readings = names_in<ClockName>(store);
  readings.push_back(now);
  const RecordTime by_date = less(now.time, age.count());
  int64_t leap = 0;
  for (const auto& [boot, own] : by_boot(readings)) {
    const ClockName& last = own.back();
    if (last.time > now.time + clock_error_max) continue;  // its dates do not tell how old it is
    for (size_t at = 1; at < own.size(); ++at) {
      const ClockName& before = own[at - 1];
      if (boot != now.boot && !is_writers(before)) continue;
      // Were an unseen step always taken to be recent, it would count for good once no archiver runs here.
      const uint64_t until = std::min(own[at].uptime, before.uptime + 2 * note_gap);
      if (less(last.time, last.uptime - until) > by_date) leap = std::max(leap, step_between(before, last));
    }
  }
  return less(by_date, leap);
}

bool is_in_doubt(Store& store, RecordTime time, CommitNumber commit, RecordTime commits_time) {
  std::vector<Run> runs;
  for (const auto& [boot, own] : by_boot(names_in<ClockName>(store))) add_runs(own, runs);
  const auto showed_it_later = [&](const Run& run) {
    return run.shown.has(time) && run.began < time && run.last >= commit;
  };
  return std::ranges::any_of(runs, [&](const Run& run) {
    if (run.shown.has(time) && run.repeated.has(time) && commit < run.last) return true;
    // If that run's dates were too early, the commit may have been made after the time.
    return run.skipped.has(time) && run.commits.has(commit) && run.shown.has(commits_time) &&
           time - commits_time <= run.skipped.high - run.shown.high &&
           std::ranges::none_of(runs,
                                [&](const Run& other) { return &other != &run && showed_it_later(other); });
  });
}

}  // namespace wharf::archive
