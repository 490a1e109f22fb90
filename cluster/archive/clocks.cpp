#include "archive/clocks.h"

namespace wharf::archive {
namespace {

ClockNote note_of(const ClockReading& reading, CommitNumber last) {
  return {reading.uptime, reading.time, last};
}

}  // namespace

ClockReading read_own_clock() {
  static const uint64_t boot = identify_boot();
  return read_clock(boot);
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

RecordedClocks recorded_clocks(Catalog& catalog) {
  std::vector<RecordedClocks::Note> notes;
  for (const ClockNote& note : names_in<ClockNote>(catalog.store()))
    notes.push_back({note.clock(), note.commit, note.begins_run != 0});
  for (const auto& [name, head] : catalog.heads()) notes.push_back({head.clock(), head.last.number});
  return RecordedClocks(std::move(notes));
}

}  // namespace wharf::archive
