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

// The head is read first, since an archiver stores its reading before its head.
struct Notes {
  explicit Notes(Store& store) : head(read_head(store)), readings(names_in<ClockName>(store)) {}

  // A boot's first reading goes on from the latest of any other, and believes no more than a day since that.
  uint64_t steady_time_of(const ClockName& now) const {
    if (const auto own = std::ranges::find(readings, now.boot, &ClockName::boot); own != readings.end())
      return own->steady + now.uptime - own->uptime;
    ClockName latest = readings.empty() ? ClockName() : readings.back();
    const RecordTime reach = head ? std::max(head->last.time, head->reach.time) : 0;
    const auto is_far_before_head = [&](const ClockName& each) {
      return each.time + clock_error_max < reach;
    };
    if (std::ranges::all_of(readings, is_far_before_head))  // its archiver notes nothing
      latest = {.steady = latest.steady + reach - latest.time, .time = reach};
    if (latest.steady == 0) return now.time;
    return latest.steady + std::clamp<int64_t>(minus(now.time, latest.time), 0, clock_error_max);
  }

  // How far any clock has been behind this one since a steady time. The steady time began as the date.
  uint64_t lead_since(int64_t steady, const ClockName& now) const {
    int64_t least = 0;
    for (const ClockName& each : readings) {
      const int64_t lead = minus(each.time, each.steady);
      least = static_cast<int64_t>(each.steady) <= steady ? lead : std::min(least, lead);
    }
    const int64_t lead = minus(now.time, now.steady) - least;
    return lead > step_ignored_max ? lead : 0;
  }

  std::optional<Head> head;
  Readings readings;  // by their steady times
};

// Each boot's readings, in their order.
std::map<uint64_t, Readings> by_boot(const Readings& readings) {
  std::map<uint64_t, Readings> boots;
  for (const ClockName& reading : readings) boots[reading.boot].push_back(reading);
  for (auto& [boot, own] : boots) std::ranges::sort(own, {}, &ClockName::uptime);
  return boots;
}

// Those between two others that say the same.
std::vector<std::string> needless_among(const Readings& own) {
  const auto agree = [](const ClockName& one, const ClockName& other) {
    return step_between(one, other) == 0 && (one.commit == 0) == (other.commit == 0);
  };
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
  Range repeated{};   // of the times shown, those that had come before
  Range skipped{};    // by the step that ends it
};

// If no archiver saw a step, it is taken to lie no further before the next reading than its own size.
// Otherwise a small correction would put all the time without an archiver in doubt.
void add_runs(const Readings& own, std::vector<Run>& runs) {
  const auto less = [](uint64_t time, uint64_t span) { return time - std::min(time, span); };
  runs.push_back({{less(own[0].time, own[0].uptime), UINT64_MAX}, {0, UINT64_MAX}, own[0].commit});
  for (size_t at = 1; at < own.size(); ++at) {
    const ClockName &before = own[at - 1], &after = own[at];
    const int64_t step = step_between(before, after);
    if (step == 0) continue;
    const uint64_t unseen = after.uptime - before.uptime;
    const RecordTime left = before.time + unseen;
    const uint64_t slack = std::min<uint64_t>(unseen, std::abs(step));
    Run& run = runs.back();
    run.shown.high = left;
    run.commits.high = after.commit;
    if (step > 0) run.skipped = {less(left, slack), after.time};
    const RecordTime first = less(after.time, step < 0 ? slack : 0);
    runs.push_back(
        {{first, UINT64_MAX}, {before.commit, UINT64_MAX}, after.commit, {first, step < 0 ? left : 0}});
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
  const bool has_stepped = before && step_between(*before, reading) != 0;
  if (before && !has_stepped && !insists && reading.uptime < stored_at_ + note_gap) return;
  stored_at_ = reading.uptime;
  Notes notes(store_);
  const auto add = [&](ClockName name) {
    name.steady = notes.steady_time_of(name);
    put_object(store_, spelled(name), {});
    if (std::ranges::count(notes.readings, pack(name), pack<ClockName>) == 0) notes.readings.push_back(name);
  };
  if (has_stepped) add(*before);
  add(reading);
  store_.remove(needless_among(by_boot(notes.readings)[reading.boot]));
}

RecordTime time_surely_ago(Store& store, std::chrono::milliseconds age, const ClockName& now) {
  if (age.count() == 0) return now.time;
  const Notes notes(store);
  ClockName placed = now;
  placed.steady = notes.steady_time_of(now);
  // A day of a leap across a restart has passed for time that went by.
  uint64_t span = age.count();
  span += std::min(notes.lead_since(minus(placed.steady, span), placed), clock_error_max);
  span += notes.lead_since(minus(placed.steady, span), placed);
  return now.time - std::min(now.time, span);
}

bool is_in_doubt(Store& store, RecordTime time, CommitNumber commit, RecordTime commits_time) {
  Readings readings = names_in<ClockName>(store);
  std::erase_if(readings, [](const ClockName& each) { return each.commit == 0; });
  std::vector<Run> runs;
  for (const auto& [boot, own] : by_boot(readings)) add_runs(own, runs);
  const auto showed_it_later = [&](const Run& run) { return run.shown.has(time) && run.last >= commit; };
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
