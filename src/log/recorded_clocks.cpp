#include "log/recorded_clocks.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace wharf {
namespace {

// Both stop at 0.
RecordTime date_at(uint64_t uptime, int64_t setting) {
  return std::max<int64_t>(static_cast<int64_t>(uptime + static_cast<uint64_t>(setting)), 0);
}
uint64_t uptime_at(RecordTime time, int64_t setting) {
  return std::max<int64_t>(static_cast<int64_t>(time - static_cast<uint64_t>(setting)), 0);
}

}  // namespace

bool is_among(std::span<const int64_t> settings, int64_t setting) {
  return std::ranges::any_of(settings, [&](int64_t each) {
    return static_cast<uint64_t>(each) - static_cast<uint64_t>(setting) + clock_step_min < 2 * clock_step_min;
  });
}

bool is_before(const ClockReading& reading, const ClockReading& moment) {
  return is_among(std::array{moment.setting()}, reading.setting())
             ? reading.time < moment.time
             : reading.uptime.milliseconds < moment.uptime.milliseconds;
}

RecordedClocks::RecordedClocks(std::vector<Note> notes) : notes_(std::move(notes)) {
  std::erase_if(notes_, [](const Note& note) { return note.clock.uptime.boot == 0; });
  std::ranges::sort(notes_, {}, [](const Note& note) {
    return std::tuple(note.clock.uptime.boot, note.clock.uptime.milliseconds, !note.begins_run);
  });
  for (const Note& note : notes_) {
    const auto [boot, uptime] = note.clock.uptime;
    if (std::vector<int64_t>& own = settings_[boot]; !is_among(own, note.clock.setting()))
      own.insert(std::ranges::upper_bound(own, note.clock.setting()), note.clock.setting());
    if (runs_.empty() || runs_.back().boot != boot || note.begins_run)
      runs_.push_back({boot, {uptime, uptime}, {note.commit, note.commit}});
    runs_.back().uptimes.widen(uptime);
    runs_.back().numbers.widen(note.commit);
  }
}

std::span<const int64_t> RecordedClocks::settings_of(uint64_t boot) const {
  const auto found = settings_.find(boot);
  return found != settings_.end() ? found->second : std::span<const int64_t>();
}

// The runs in which that commit was never the last, but whose clock may have shown one of those times.
std::vector<const RecordedClocks::Run*> RecordedClocks::rivals_of(CommitNumber commit, Interval times) const {
  std::vector<const Run*> rivals;
  for (const Run& run : runs_) {
    const auto may_have_shown = [&](int64_t setting) {
      return date_at(run.uptimes.low, setting) < times.high && times.low < date_at(run.uptimes.high, setting);
    };
    if ((commit < run.numbers.low || commit > run.numbers.high) &&
        std::ranges::any_of(settings_of(run.boot), may_have_shown))
      rivals.push_back(&run);
  }
  return rivals;
}

std::optional<std::vector<Uptime>> RecordedClocks::other_meanings(RecordTime time, Span span) const {
  // An earlier release's last commit counts from the first reading at which it was still the last.
  for (const Note& note : notes_) {
    if (span.from.uptime.boot == 0 && note.commit == span.commit && note.clock.time < time)
      span.from = note.clock;
  }
  const ClockReading from = span.from, until = span.until;
  if (from.uptime.boot == 0 || until.uptime.boot == 0) return std::nullopt;

  // Any of a boot's settings may be the right one, so under each the time must lie inside both edges.
  std::vector<Uptime> others;
  const auto check_edge = [&](const ClockReading& edge, bool is_start) {
    for (const int64_t setting : settings_of(edge.uptime.boot)) {
      const ClockReading moment{time, {edge.uptime.boot, uptime_at(time, setting)}};
      if (may_be_right(setting, time) && is_before(edge, moment) != is_start) others.push_back(moment.uptime);
    }
  };
  check_edge(from, true);
  check_edge(until, false);

  // Between two boots only the dates tell the time, so no other boot's may contradict them anywhere in the span.
  const Interval times =
      from.uptime.boot == until.uptime.boot ? Interval{time - 1, time} : Interval{from.time, until.time};
  for (const Run* rival : rivals_of(span.commit, times)) {
    for (const int64_t setting : settings_of(rival->boot))
      others.push_back({rival->boot, uptime_at(time, setting)});
  }
  return others;
}

RecordTime RecordedClocks::earliest_date_since(RecordTime time) const {
  RecordTime earliest = time;
  for (const Run& run : runs_) {
    const std::span<const int64_t> settings = settings_of(run.boot);
    if (date_at(run.uptimes.high, settings.back()) >= time)
      earliest = std::min(
          earliest, date_at(std::max(uptime_at(time, settings.back()), run.uptimes.low), settings.front()));
  }
  return earliest;
}

CommitNumber RecordedClocks::earliest_commit_in(const Span& span) const {
  CommitNumber earliest = span.commit;
  if (span.from.uptime.boot == span.until.uptime.boot) return earliest;
  for (const Run* rival : rivals_of(earliest, {span.from.time, span.until.time}))
    earliest = std::min(earliest, rival->numbers.low);
  return earliest;
}

}  // namespace wharf
