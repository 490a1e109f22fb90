#include "files/put_back.h"

#include <algorithm>

#include "base/hooks.h"
#include "platform/process.h"

namespace wharf {
namespace {

using platform::File;
using platform::FileTime;

constexpr uint64_t closing_note_offset = 416, session_note_offset = 432, runs_offset = disk_sector_bytes;
constexpr uint32_t runs_end_max = 4096;

// Faster than any history goes, so a copy that is put back twice also passes its own first attempt.
constexpr FileTime time_per_generation = 250 * platform::microsecond;
constexpr FileTime time_per_lap = segments_max * time_per_generation;
constexpr FileTime lead_max = 2 * time_per_lap;
constexpr Generation last_to_skip = Generation{1} << 40;  // the rest are kept for commits

constexpr uint64_t disk_bits = 0xFFFF;

struct ClosingNote {
  uint64_t checksum;
  uint64_t time;  // but for its disk_bits, which are those of the disk's tag
};

// It vouches for two tags, so that it is right both before and after the in-use mark is written.
struct SessionNote {
  std::array<uint32_t, 2> checksums;  // one for each
  // The last skip on a closed file. It has the form of a position, with its length for the offset.
  LogPosition skipped;
};

struct Run {
  uint64_t checksum;
  LogPosition from, to;

  bool holds(LogPosition position) const { return from <= position && position <= to; }
};

uint64_t disk_of(const File& file) {
  return platform::disk_tag(file.path(), file.status().identity.device) & disk_bits;
}

uint32_t checksum_for(HistoryTag tag, uint64_t database_id, LogPosition skipped) {
  return checksum(bytes_of(skipped), checksum(bytes_of(tag), database_id));
}

// Nullopt unless the note vouches for the tag. A file that has none was never committed to.
std::optional<LogPosition> last_skip(const File& file, uint64_t database_id, HistoryTag tag) {
  SessionNote note{};
  file.read(session_note_offset, mutable_bytes_of(note));
  if (std::ranges::count(note.checksums, checksum_for(tag, database_id, note.skipped)) != 0)
    return note.skipped;
  return tag == HistoryTag::none ? std::optional(no_position) : std::nullopt;
}

bool is_ours(const SessionHeader& session) {
  return session.session == session_number_for(own_tag(session.salt));
}

// Those that are not intact are zeros.
std::vector<Run> read_runs(const File& file, const SessionHeader& session) {
  std::vector<Run> runs((std::min(session.page_bytes, runs_end_max) - runs_offset) / sizeof(Run));
  caught(
      [&] {
        file.read(runs_offset, {reinterpret_cast<char*>(runs.data()), runs.size() * sizeof(Run)});
      },
      Errc::io);
  for (Run& run : runs) {
    if (!is_sealed(bytes_of(run), session.database_id)) run = {};
  }
  return runs;
}

FileTime as_file_time(RecordTime time) {
  constexpr RecordTime time_max = INT64_MAX / 2 / platform::millisecond;
  return static_cast<FileTime>(std::min(time, time_max)) * platform::millisecond;
}

// After a long time or an unknown one, a random place is as safe, and spends fewer positions.
Generation far_skip() {
  return skip_max / 2 + platform::random_u64() % (skip_max / 2);
}

Generation skip_for(FileTime elapsed) {
  const Generation even = elapsed / time_per_generation + 1;
  return elapsed >= 0 && even < skip_max / 2 ? even : far_skip();
}

Generation skip_after_close(const File& file, const FileHeader& header) {
  const FileTime changed = file.provenance().changed;
  const auto since = [&](FileTime time) { return std::max(changed, platform::file_time_now()) - time; };
  ClosingNote note{};
  file.read(closing_note_offset, mutable_bytes_of(note));
  if (is_sealed(bytes_of(note), header.closed.checksum)) {
    const auto closed = static_cast<FileTime>(note.time);
    if (changed > closed) return skip_for(since(closed));
    return (note.time & disk_bits) != disk_of(file) ? skip_for(since(closed)) : 0;
  }
  // An older release, an upgrade and a restore leave no note.
  return far_skip();
}

FileTime last_opened(const LogSurvey& survey) {
  return as_file_time(survey.headers.rbegin()->second.record.time());
}

// The file that it was copied from may have been recovered within this very lap, so a copy goes one further.
Generation skip_after_crash(const File& file, const LogSurvey& survey) {
  const FileTime elapsed = platform::file_time_now() - last_opened(survey);
  if (elapsed < 0 && elapsed >= -lead_max) return 0;
  const bool is_copy = file.provenance().born > last_opened(survey) + platform::millisecond;
  return skip_for(elapsed + (is_copy ? time_per_lap : 0));
}

}  // namespace

// The note's own write moves that time.
void note_closing_time(const File& file, const ClosedMark& mark) {
  constexpr int attempts_max = 8;
  const uint64_t disk = disk_of(file);
  FileTime slack = platform::millisecond;
  for (int attempt = 0; attempt < attempts_max; ++attempt, slack *= 2) {
    ClosingNote note{0, ((file.provenance().changed + slack) & ~disk_bits) | disk};
    seal(mutable_bytes_of(note), mark.checksum);
    file.write(closing_note_offset, bytes_of(note));
    if (file.provenance().changed <= static_cast<FileTime>(note.time)) return;
  }
}

// A recovered log shares the table of segments with the generations that follow it, so those skip whole laps of it.
// They skip one more, since a ticket may name the generation after the last that reached the disk.
Generation generations_to_skip(const File& file, const FileHeader& header, const LogSurvey& survey) {
  const Generation least = header.needs_log() ? 1 : 0;
  if (survey.highest_generation > last_to_skip) return least;
  Generation skip = 0;
  if (sometimes("open.skips_generations") ||
      !kept_clear(file, header.identity.database_id, header.in_use.tag)) {
    skip = far_skip();
  } else if (header.needs_log()) {
    skip = skip_after_crash(file, survey);
  } else {
    skip = skip_after_close(file, header);
  }
  return header.needs_log() ? round_up(skip, segments_max) + least : skip;
}

RecordTime time_skipped_to(const LogSurvey& survey, Generation first) {
  if (survey.headers.empty()) return 0;
  const auto laps = static_cast<FileTime>((first - survey.highest_generation) / segments_max);
  const FileTime time = last_opened(survey) + laps * time_per_lap;
  return time <= platform::file_time_now() + lead_max ? time / platform::millisecond : 0;
}

// A longer one comes from a clock that was set back.
platform::Nanos lead_over_clock(const Region& region) {
  const FileTime lead = as_file_time(region->log.time.load()) - platform::file_time_now();
  return lead > 0 && lead <= lead_max ? lead : 0;
}

uint32_t session_number_for(HistoryTag tag) {
  return checksum(bytes_of(tag)) >> 35;
}

bool kept_clear(const File& file, uint64_t database_id, HistoryTag tag) {
  return last_skip(file, database_id, tag).has_value();
}

// A file with no tag is new, or restored to a random position, or else upgraded.
bool inherits_a_shared_position(const Region& region, const File& file) {
  const SessionHeader& session = region.header();
  const HistoryTag tag = parent_tag(session.salt);
  if (tag != HistoryTag::none) return !kept_clear(file, session.database_id, tag);
  uint64_t origin = 0;
  file.read(origin_offset, mutable_bytes_of(origin));
  return session.floor > start_of(1) && origin == 0;
}

// Each who writes it in one session writes the same, so a late write does no harm.
void note_session(const Region& region, const File& file) {
  const SessionHeader& session = region.header();
  if (!is_ours(session)) return;
  note_ended_run(region, file);
  const HistoryTag own = own_tag(session.salt), parent = parent_tag(session.salt);
  const std::optional<LogPosition> earlier = last_skip(file, session.database_id, parent);
  const Generation floor = generation_of(session.floor), distance = session.first_generation - floor;
  const bool skips = region->inherited.to.load() == session.floor && distance > 1;
  const LogPosition skipped = skips ? start_of(floor) + distance : earlier.value_or(no_position);
  const SessionNote note{{checksum_for(own, session.database_id, skipped),
                          checksum_for(earlier ? parent : own, session.database_id, skipped)},
                         skipped};
  file.write(session_note_offset, bytes_of(note));
}

// It takes the place of the oldest. A run stays true, so a late write costs at most another's place.
void note_ended_run(const Region& region, const File& file) noexcept {
  succeeds([&] {
    const SessionHeader& session = region.header();
    Run run{0, region->inherited.from.load(), region->inherited.to.load()};
    if (session.unbroken_from <= run.to || !kept_clear(file, session.database_id, parent_tag(session.salt)))
      return;
    seal(mutable_bytes_of(run), session.database_id);
    const std::vector<Run> runs = read_runs(file, session);
    auto place = std::ranges::find(runs, run.from, &Run::from);
    if (place == runs.end()) place = std::ranges::min_element(runs, {}, &Run::to);
    region.check_exactly();
    if (place != runs.end()) file.write(runs_offset + (place - runs.begin()) * sizeof run, bytes_of(run));
  });
}

bool is_in_ended_run(const Region& region, const File& file, LogPosition position) {
  return std::ranges::any_of(read_runs(file, region.header()),
                             [&](const Run& run) { return run.holds(position); });
}

Whose whose_position(const Region& region, const File& file, LogPosition position) {
  const SessionHeader& session = region.header();
  const Run inherited{0, region->inherited.from.load(), region->inherited.to.load()};
  const std::optional<LogPosition> skipped = last_skip(file, session.database_id, parent_tag(session.salt));
  const bool is_current = position >= start_of(session.first_generation);
  if (is_current || inherited.holds(position))
    return is_ours(session) && (is_current || skipped) ? Whose::own : Whose::unknown;
  if (is_in_ended_run(region, file, position)) return Whose::own;
  const Generation floor = generation_of(skipped.value_or(no_position));
  const bool was_skipped =
      skipped && position > start_of(floor) && position < start_of(floor + offset_of(*skipped));
  return was_skipped || position > inherited.to ? Whose::anothers : Whose::unknown;
}

}  // namespace wharf
