#include "feed/ages.h"

#include <map>

#include "feed/feed_store.h"
#include "log/recorded_clocks.h"
#include "tree/catalog_rows.h"

namespace wharf::feed {
namespace {

constexpr std::string_view reading_prefix = "\xFE";  // after the pieces, and before the notes

// A host that restarts after each commit counts no uptime, and would keep erased rows for good. So the dates are believed once
// the clocks of so many boots in a row agree.
constexpr size_t boots_to_believe = 16;

// Damage must not hold up expiry. A commit without its reading only counts as younger.
std::vector<Reading> readable_readings(PageReader& pages, const Volume& volume) {
  std::vector<Reading> readings;
  unrecorded(
      "a check reports it", [&] { readings = list_readings(pages, volume); }, Errc::corrupt, Errc::io);
  return readings;
}

}  // namespace

std::vector<Reading> list_readings(PageReader& pages, const Volume& volume) {
  std::vector<Reading> readings;
  const std::vector<ClockNote> notes = list_clock_notes(pages, volume);
  for (size_t at = 0; at < notes.size(); ++at) {
    const ClockNote& note = notes[at];
    const CommitNumber end = at + 1 < notes.size() ? notes[at + 1].commit - 1 : UINT64_MAX;
    readings.push_back({note.commit, note.clock});
    const FeedMark last = last_mark(pages, volume, end);
    if (note.commit < last.number && last.number <= end && !note.may_hide_time_of(last))
      readings.push_back({last.number, note.reading_at(last)});
  }
  tree::Cursor cursor(pages, volume.pieces);
  for (cursor.seek(reading_prefix); cursor.valid() && cursor.key().starts_with(reading_prefix);
       cursor.next()) {
    tree::catalog_rows::Fields fields(pages, cursor.leaf(), cursor.value());
    readings.push_back({fields.take<CommitNumber>(),
                        {fields.take<uint64_t>(), {fields.take<uint64_t>(), fields.take<uint64_t>()}}});
  }
  std::ranges::stable_sort(readings, {}, &Reading::commit);
  return readings;
}

void put_reading(PageEditor& pages, const Volume& volume, CommitNumber under, const Reading& reading) {
  const auto [boot, uptime] = reading.clock.uptime;
  tree::Writer(pages, volume.pieces)
      .put(std::string(reading_prefix).append(tree::catalog_rows::key_of(under)),
           pack(reading.commit, reading.clock.time, boot, uptime));
}

std::vector<Reading> readings_to_carry(PageReader& pages, const Volume& volume) {
  std::vector<Reading> readings = readable_readings(pages, volume);
  if (readings.empty()) return {};
  std::erase_if(readings, [boot = readings.back().clock.uptime.boot](const Reading& each) {
    return each.clock.uptime.boot != boot || !may_be_right(each.clock.setting(), right_setting_min);
  });
  if (readings.empty()) return {};
  const auto setting_of = [](const Reading& each) { return each.clock.setting(); };
  const auto [lowest, highest] = std::ranges::minmax(readings, {}, setting_of);
  return {lowest, highest};
}

CommitNumber last_older_than(PageReader& pages, std::span<const Volume> volumes, uint64_t age,
                             const ClockReading& now) {
  std::vector<Reading> readings;
  for (const Volume& volume : volumes)
    std::ranges::copy(readable_readings(pages, volume), std::back_inserter(readings));
  std::ranges::stable_sort(readings, {}, &Reading::commit);
  std::map<uint64_t, int64_t> highest_settings;  // by their boots
  for (const auto& [commit, clock] : readings) {
    int64_t& highest = highest_settings.try_emplace(clock.uptime.boot, clock.setting()).first->second;
    highest = std::max(highest, clock.setting());
  }

  uint64_t passed = 0;
  Uptime since = now.uptime;
  size_t later_boots = 0;
  RecordTime agreed = now.time;  // none of the last boots has shown an earlier date
  std::ranges::reverse(readings);
  for (const auto& [commit, clock] : readings) {
    if (clock.uptime.boot != since.boot) {
      ++later_boots;
      since = clock.uptime;
    } else if (clock.uptime.milliseconds < since.milliseconds) {
      passed += std::exchange(since.milliseconds, clock.uptime.milliseconds) - clock.uptime.milliseconds;
    }
    if (later_boots < boots_to_believe) agreed = std::min(agreed, clock.time);
    const RecordTime latest = clock.uptime.milliseconds + highest_settings.at(clock.uptime.boot);
    if (passed > age || (agreed > latest && agreed - latest > age)) return commit;
  }
  return 0;
}

std::optional<CommitNumber> missing_reading(PageReader& pages, const Volume& volume, uint64_t boot) {
  const std::vector<Reading> readings = list_readings(pages, volume);
  const Reading newest = readings.empty() ? Reading() : readings.back();
  const CommitNumber last = last_mark(pages, volume).number;
  if (newest.clock.uptime.boot == boot && newest.commit >= last) return std::nullopt;
  return std::max(last, newest.commit) + 1;  // no higher than the commit that stores it
}

}  // namespace wharf::feed
