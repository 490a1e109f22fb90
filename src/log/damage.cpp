#include "log/damage.h"

#include "base/hooks.h"

namespace wharf {
namespace {

// How long a recovered segment should be is not known.
bool is_cut_short(const Log& log, uint64_t size, LogPosition end) {
  const Region& region = log.region();
  const SessionHeader& session = region.header();
  bool is_cut = false;
  for (uint64_t segment = size / segment_stride(session.segment_bytes),
                count = std::min(region->segments.count.load(), segments_max);
       segment < count; ++segment) {
    const Generation generation = region->segments.blocks[segment].tag.load();
    const bool lost_space = log.segments().space().notice_cut(segment, size);
    is_cut |=
        generation >= log.reset().reusable_below() && generation <= generation_of(end) &&
        log.segments().find(generation) == segment &&
        (generation >= session.first_generation ? lost_space : size <= log.segments().file_offset(segment));
  }
  return is_cut;
}

// A cut that reaches a record's first copy takes the whole second copy with it, and no later write puts the second copy's header back.
bool has_lost_second_copy(const Log& log, Generation generation) {
  const std::optional<uint32_t> segment = log.segments().find(generation);
  if (!segment) return false;
  const SessionHeader& session = log.region().header();
  std::array<char, disk_sector_bytes + 1> bytes{};  // parse_record wants a byte after the record
  const uint64_t offset = segment_offset(*segment, session.segment_bytes, 1);
  unrecorded(
      "an unreadable twin counts as lost",
      [&] { log.file().read_unchecked(offset, MutableBytes(bytes).first(disk_sector_bytes)); }, Errc::io);
  const auto opening = load<Opening>(&bytes[sizeof(RecordHeader)]);
  const bool is_there =
      opening.database_id == session.database_id && parse_record(bytes, start_of(generation), opening.salt);
  return !is_there && generation >= log.reset().reusable_below();
}

}  // namespace

// The length alone would not do: any later allocation restores it. Nor would the newest header, if this flush wrote it.
// If only a second copy's header is bad, that is a flaw: a cut would also have taken records before it, or headers after it.
void notice_lost_segments(const Log& log, uint64_t size, LogPosition end) {
  bool is_whole = false;
  log.region().errors().attempt("log.inspect", [&] {
    if (is_cut_short(log, size, end)) return;
    const Generation last = generation_of(end);
    const Generation first = std::min(generation_of(log.region()->flush.durable.load()), last);
    const bool has_second_copies =
        !has_lost_second_copy(log, last) && (first == last || !has_lost_second_copy(log, first));
    is_whole = has_second_copies || !log.find_damage(end, first);
  });
  if (!is_whole) log.reset().note_damage(end);
}

// The horizon must get into a later generation, and a segment header must then name it.
void step_past_damage(const Log& log, Appender& appender, const Deadline& deadline) {
  const Reset reset = log.reset();
  const auto is_past = [&] { return !reset.has_damage() && !reset.has_flaw(); };
  if (is_past()) return;
  reached("log.steps_past_damage");
  const auto step = [&] {
    reset.force_reuse(appender, deadline);
    if (is_past()) return;
    appender.leave_generation(generation_of(reset.horizon_position()), Room::for_commits, deadline);
    log.region()->checkpoint.sweep.awaited.raise(log.region()->log.head.key());
  };
  // A flaw stays noted for the next sweep. It must not stop this one, which may be what makes room.
  if (const std::optional<Error> error = caught(step, Errc::no_space); error && reset.has_damage())
    throw Error(*error);
}

void notice_lost_flush(const Log& log, LogPosition end) {
  const LogPosition position = log.region()->flush.last_synced_record.load();
  if (position == no_position) return;
  const std::optional<uint32_t> segment = log.segments().find(generation_of(position));
  if (!segment) return;
  for (uint32_t copy = 0; copy < log_copies; ++copy) {
    RecordHeader record{};
    const uint64_t offset =
        segment_offset(*segment, log.region().header().segment_bytes, copy) + offset_of(position);
    unrecorded(
        "an unreadable copy counts as damaged",
        [&] { log.file().read_unchecked(offset, mutable_bytes_of(record)); }, Errc::io);
    if (record.position == position) return;
  }
  if (generation_of(position) >= log.reset().reusable_below()) log.reset().note_damage(end);
}

}  // namespace wharf
