#include "archive/clocks.h"

namespace wharf::archive {
namespace {

// No clock that showed an earlier date than 2020 was right.
constexpr int64_t right_setting_min = 1'577'836'800'000;

bool is_among(std::span<const int64_t> settings, int64_t setting) {
  return std::ranges::any_of(settings, [&](int64_t each) {
    return static_cast<uint64_t>(each) - static_cast<uint64_t>(setting) + clock_step_min < 2 * clock_step_min;
  });
}

ClockNote note_of(const ClockReading& reading, CommitNumber last) {
  return {reading.uptime, reading.time, last};
}

// Both stop at 0.
RecordTime date_at(uint64_t uptime, int64_t setting) {
  return std::max<int64_t>(static_cast<int64_t>(uptime + static_cast<uint64_t>(setting)), 0);
}
uint64_t uptime_at(RecordTime time, int64_t setting) {
  return std::max<int64_t>(static_cast<int64_t>(time - static_cast<uint64_t>(setting)), 0);
}

bool may_be_right(int64_t setting, RecordTime time) {
  return setting >= right_setting_min || time < right_setting_min;
}

}  // namespace

ClockReading read_own_clock() {
  static const uint64_t boot = identify_boot();
  return read_clock(boot);
}

bool is_before(const ClockReading& reading, const ClockReading& moment) {
  return is_among(std::array{moment.setting()}, reading.setting())
             ? reading.time < moment.time
             : reading.uptime.milliseconds < moment.uptime.milliseconds;
}

// Machines that were started from one snapshot of memory share a boot's id, but not their uptimes. Hence the date.
Odometer advanced(const Odometer& odometer, const ClockReading& now) {
  const ClockReading& then = odometer.read_at;
  if (then.uptime.boot != now.uptime.boot) return {odometer.milliseconds, now};
  const auto since = [](uint64_t before, uint64_t after) { return after - std::min(before, after); };
  return {odometer.milliseconds + std::min(since(then.uptime.milliseconds, now.uptime.milliseconds),
                                           since(then.time, now.time) + clock_step_min),
          now};
}

uint64_t highest_odometer(Catalog& catalog) {
  uint64_t highest = 0;
  for (const LogObject& log : catalog.logs()) highest = std::max(highest, log.name.odometer);
  for (const Base& base : catalog.bases()) highest = std::max(highest, base.name.odometer);
  for (const auto& [name, head] : catalog.heads()) highest = std::max(highest, head.odometer.milliseconds);
  return highest;
}

void ClockNotes::follow(const ClockReading& reading, CommitNumber last, bool is_lone) {
  if (reading.uptime.boot == 0) return;
  if (reading.uptime.boot != last_.uptime.boot || !is_among(settings_, reading.setting()))
    store(note_of(reading, last), false, is_lone && reading.time < last_.time);
  if (reading.uptime.boot != last_.uptime.boot || reading.uptime.milliseconds > last_.uptime.milliseconds)
    last_ = note_of(reading, last);
  last_.commit = last;
}

void ClockNotes::jump_to(const ClockReading& reading, CommitNumber last) {
  store(note_of(reading, last), true, false);
  last_ = note_of(reading, last);
}

void ClockNotes::resume_at(const ClockReading& reading, CommitNumber last) {
  if (reading.uptime.boot != last_.uptime.boot) settings_.clear();
  last_ = note_of(reading, last);
}

void ClockNotes::store(ClockNote note, bool insists, bool has_fallen) {
  const bool is_new_boot = note.uptime.boot != last_.uptime.boot;
  const std::vector<ClockNote> stored = names_in<ClockNote>(store_);
  std::vector<int64_t> settings;
  const auto put = [&](const ClockNote& each, bool is_needed) {
    settings.clear();
    for (const ClockNote& other : stored) {
      if (other.uptime.boot == each.uptime.boot) settings.push_back(other.clock().setting());
    }
    if (each.uptime.boot == 0 || (!is_needed && is_among(settings, each.clock().setting()))) return;
    put_object(store_, spelled(each), {});
    settings.push_back(each.clock().setting());
  };
  // A later note shows that this reading has been followed before.
  note.begins_run =
      is_new_boot && std::ranges::none_of(stored, [&](const ClockNote& other) {
        return other.uptime.boot == note.uptime.boot && other.uptime.milliseconds >= note.uptime.milliseconds;
      });
  // The clock fell across a restart, so it has shown old times again since that restart.
  if (note.begins_run != 0 && has_fallen) {
    const uint64_t back = std::min(note.uptime.milliseconds, note.time);
    note.uptime.milliseconds -= back;
    note.time -= back;
  }
  if (is_new_boot) last_.commit = insists ? last_.commit : note.commit;
  put(last_, is_new_boot || insists);
  put(note, is_new_boot || insists);
  settings_ = std::move(settings);
}

RecordedClocks::RecordedClocks(Catalog& catalog) : notes_(names_in<ClockNote>(catalog.store())) {
  for (const auto& [name, head] : catalog.heads()) notes_.push_back(note_of(head.clock(), head.last.number));
  std::erase_if(notes_, [](const ClockNote& note) { return note.uptime.boot == 0; });
  std::ranges::sort(notes_, {}, [](const ClockNote& note) {
    return std::tuple(note.uptime.boot, note.uptime.milliseconds, note.begins_run == 0);
  });
  for (const ClockNote& note : notes_) {
    const auto [boot, uptime] = note.uptime;
    if (std::vector<int64_t>& own = settings_[boot]; !is_among(own, note.clock().setting()))
      own.insert(std::ranges::upper_bound(own, note.clock().setting()), note.clock().setting());
    if (runs_.empty() || runs_.back().boot != boot || note.begins_run != 0)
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
std::vector<const RecordedClocks::Run*> RecordedClocks::rivals_of(CommitNumber commit, Range times) const {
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
  for (const ClockNote& note : notes_) {
    if (span.commit.uptime.boot == 0 && note.commit == span.commit.number && note.time < time)
      span.commit.set_clock(note.clock());
  }
  const ClockReading from = span.commit.clock(), until = span.until;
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
  const Range times =
      from.uptime.boot == until.uptime.boot ? Range{time - 1, time} : Range{from.time, until.time};
  for (const Run* rival : rivals_of(span.commit.number, times)) {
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
  CommitNumber earliest = span.commit.number;
  if (span.commit.uptime.boot == span.until.uptime.boot) return earliest;
  for (const Run* rival : rivals_of(earliest, {span.commit.time, span.until.time}))
    earliest = std::min(earliest, rival->numbers.low);
  return earliest;
}

}  // namespace wharf::archive
