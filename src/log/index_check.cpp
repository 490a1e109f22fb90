#include "log/index_check.h"

#include "base/hooks.h"
#include "shared/page_index.h"

namespace wharf {
namespace {

// A bucket only grows.
bool is_indexed(const Region& region, ByteSpan record) {
  const auto header = load<RecordHeader>(record.data());
  bool found = true;
  if (header.kind != RecordKind::commit) return found;
  for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
    found = found && region.bucket(entry.page()).key() >= header.position + offset;
  });
  return found;
}

// A copy counts only if its record is still not durable afterwards.
bool has_staged_records(const Region& region, Head head) {
  Buffer record;
  for (RecordHeader header{.previous_end = head.end(), .previous_staged = head.last_record()};;) {
    const LogPosition end = header.previous_end;
    const auto is_durable = [&] { return end <= region->flush.durable.load(); };
    if (is_durable()) return true;
    const char* staged = region.staging(header.previous_staged);
    platform::copy_shared(&header, staged, sizeof header);
    if (header.end() != end || header.bytes < sizeof header || header.bytes >= region.header().segment_bytes)
      return is_durable();
    record.clear();
    platform::copy_shared(record.extend(header.bytes).data(), staged, header.bytes);
    if (is_durable()) return true;
    if (!is_sealed(record.span(), region.header().salt) || !is_indexed(region, record.span())) return false;
  }
}

// A segment that had lost its tag would be taken for free.
bool has_segments(const Log& log, LogPosition end) {
  const Region& region = log.region();
  const Generation first =
      std::max(region.header().first_generation, generation_of(log.reset().horizon_position()));
  for (Generation generation = first; start_of(generation) < end; ++generation) {
    const std::optional<uint32_t> segment = log.segments().find(generation);
    if (!segment || *segment >= segments_max || region->segments.blocks[*segment].tag.load() < generation)
      return generation < log.reset().reusable_below();
  }
  return true;
}

// A horizon that moves shows a member at work too. Damage to the log is noted, and keeps no reader out.
bool has_durable_records(const Log& log, LogPosition end) {
  const Region& region = log.region();
  bool whole = true;
  const auto compare = [&] {
    const LogPosition durable = std::min(end, region->flush.durable.load());
    for (const Span& span : log.spans(log.reset().horizon_position(), durable)) {
      if (!whole || region->flush.durable.load() > end) return;
      log.scan({&span, 1}, [&](ByteSpan record) { whole = whole && is_indexed(region, record); });
    }
  };
  try {
    log.noting_damage(end, compare);
  } catch (const Overtaken&) {
  }
  return whole;
}

}  // namespace

void check_index_is_current(const Log& log) {
  Buffer scratch;
  const Head head = log.settled_head(scratch);
  reached("open.checks_index");
  if (!has_staged_records(log.region(), head) || !has_segments(log, head.end()) ||
      !has_durable_records(log, head.end()))
    log.region().end_session();
}

}  // namespace wharf
