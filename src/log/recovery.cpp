#include "log/recovery.h"

#include <deque>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

class Recovery {
 public:
  Recovery(const Log& log, const LogSurvey& survey)
      : log_(log), region_(log.region()), survey_(survey), end_(survey.horizon.key), durable_(end_) {}

  void replay();
  void check_for_damage();
  void make_tail_durable(bool writable);
  void publish() const;

 private:
  struct TailRecord {
    Position end;
    uint64_t file_offset;
    std::vector<char> bytes;
  };

  const SegmentHeader* successor_of(Generation generation) const;
  void adopt(const RecordHeader& header, ByteSpan record, uint32_t segment);
  void replay_generation(const SegmentHeader& header, Position stop);
  void check_segment(uint32_t segment, uint64_t salt, uint32_t from_offset);
  ByteSpan read_segment(uint32_t segment);

  const Log& log_;
  const Region& region_;
  const LogSurvey& survey_;
  Position end_;
  Position durable_;  // as far as the adopted records prove
  std::vector<const SegmentHeader*> adopted_;
  std::deque<TailRecord> tail_;  // the records past durable_
  Buffer buffer_;
};

ByteSpan Recovery::read_segment(uint32_t segment) {
  buffer_.clear();
  const MutableBytes bytes = buffer_.extend(region_.header().segment_bytes);
  log_.segments().read(segment, 0, bytes);
  return bytes;
}

const SegmentHeader* Recovery::successor_of(Generation generation) const {
  const SegmentHeader* successor = nullptr;
  for (const auto& [number, header] : survey_.headers) {
    if (generation_of(header.record.previous_end) != generation) continue;
    if (successor != nullptr) reached("recovery.passed_over_orphan");
    if (successor == nullptr || !planted("recovery_follows_orphan")) successor = &header;
  }
  return successor;
}

void Recovery::adopt(const RecordHeader& header, ByteSpan record, uint32_t segment) {
  index_record(region_, record, 0);
  if (header.kind == RecordKind::reset && record.size() == sizeof header + sizeof(Pair)) {
    region_->horizon.raise(load<Pair>(&record[sizeof header]));
  }
  durable_ = std::max(durable_, header.durable);
  end_ = header.end();
  tail_.push_back({end_,
                   log_.segments().file_offset(segment) + offset_of(header.position),
                   {record.begin(), record.end()}});
  while (!tail_.empty() && tail_.front().end <= durable_) tail_.pop_front();
}

void Recovery::replay_generation(const SegmentHeader& header, Position stop) {
  const ByteSpan bytes = read_segment(header.segment);
  while (end_ < stop) {
    const ByteSpan rest = bytes.subspan(std::min<size_t>(offset_of(end_), bytes.size()));
    const std::optional<RecordHeader> record = parse_record(rest, end_, header.opening.salt);
    if (!record) break;
    if (!is_well_formed(rest.first(record->bytes))) {
      fail(Errc::corrupt, log_.file().path(), "has a malformed record at position ", end_,
           "; salvage the database or restore a backup");
    }
    adopt(*record, rest.first(record->bytes), header.segment);
  }
  if (end_ == header.record.position) return;
  log_.segments().adopt(generation_of(header.record.position), header.segment);
  adopted_.push_back(&header);
}

void Recovery::replay() {
  for (;;) {
    const auto current = survey_.headers.find(generation_of(end_));
    const SegmentHeader* next = successor_of(generation_of(end_));
    if (current != survey_.headers.end()) {
      replay_generation(current->second, next != nullptr ? next->record.previous_end : UINT64_MAX);
      if (end_ == current->second.record.position) {  // its header was evicted since the survey read it
        end_ = current->second.record.previous_end;
        return;
      }
    }
    if (next == nullptr || planted("replay_stops_early")) return;
    if (next->record.previous_end != end_ && !planted("recovery_ignores_links")) {
      reached("recovery.torn_before_next_generation");
      return;
    }
    end_ = next->record.position;
  }
}

// Looks for an intact record anywhere in the segment, since the sizes before it may be lost.
void Recovery::check_segment(uint32_t segment, uint64_t salt, uint32_t from_offset) {
  const ByteSpan bytes = read_segment(segment);
  for (uint32_t offset = from_offset; offset + sizeof(RecordHeader) <= bytes.size(); offset += 8) {
    const auto position = load<Position>(&bytes[offset + offsetof(RecordHeader, position)]);
    if (offset_of(position) != offset || position <= end_) continue;
    const std::optional<RecordHeader> record = parse_record(bytes.subspan(offset), position, salt);
    if (record && record->durable > end_) {
      fail(Errc::corrupt, log_.file().path(), "is damaged at offset ", offset_of(end_), " of generation ",
           generation_of(end_),
           ", before commits that were durable; salvage the database or restore a backup");
    }
  }
}

void Recovery::check_for_damage() {
  if (survey_.headers.empty()) return;
  for (auto at = survey_.headers.lower_bound(generation_of(end_)); at != survey_.headers.end(); ++at) {
    check_segment(at->second.segment, at->second.opening.salt,
                  at->first == generation_of(end_) ? offset_of(end_) : 0);
  }
  // The next segment's own header may be what was damaged. Its salt is then known only if one session
  // wrote both segments.
  const uint64_t salt = survey_.headers.rbegin()->second.opening.salt;
  for (const uint32_t segment : survey_.headerless) check_segment(segment, salt, 0);
}

// What we read may be only in the page cache, and marked clean there if a sync failed. Such bytes can
// be evicted at any time, so we write the copy that we verified.
void Recovery::make_tail_durable(bool writable) {
  if (end_ == durable_ || planted("recovery_skips_sync")) return;
  reached("recovery.before_rewrite");
  for (TailRecord& record : tail_) {
    if (planted("recovery_rereads_tail")) log_.file().read(record.file_offset, record.bytes);
    if (writable && !planted("recovery_skips_rewrite")) log_.file().write(record.file_offset, record.bytes);
  }
  log_.file().sync();
}

void Recovery::publish() const {
  region_->segment_count.raise(survey_.segment_count);
  region_->horizon.raise(survey_.horizon);
  if (const Pair horizon = region_->horizon.load(); horizon.key > end_ || horizon.value >= end_) {
    fail(Errc::corrupt, log_.file().path(),
         "ends before its last checkpoint does; salvage the database or restore a backup");
  }
  // An interrupted checkpoint may have written pages as new as any durable position.
  region_->target.store(end_);
  region_->durable.store(end_);
  region_->indexed.store(end_);
  region_->head.raise({end_, 0});

  // The highest horizon may be named only by an orphan, which is about to be overwritten. So segments
  // are kept from the highest that an adopted header names.
  log_.segments().release_below(region_.header().floor);
  for (const SegmentHeader* header : adopted_) log_.segments().release_below(header->opening.horizon);
  for (const auto& [generation, header] : survey_.headers) {
    if (generation < generation_of(survey_.horizon.key)) log_.segments().adopt(generation, header.segment);
  }
}

}  // namespace

LogSurvey::LogSurvey(const platform::File& file, uint32_t segment_bytes, uint64_t database_id, Position floor)
    : highest_generation(generation_of(floor)), horizon{floor, 0} {
  const uint64_t count = round_up(file.status().size, segment_bytes) / segment_bytes;
  if (count > segments_max) fail(Errc::incompatible, file.path(), "is too large to be this database's log");
  segment_count = count;
  for (uint32_t segment = 0; segment < segment_count; ++segment) {
    const std::optional<SegmentHeader> header = read_segment_header(file, segment, segment_bytes);
    if (!header) {
      headerless.push_back(segment);
      continue;
    }
    if (header->opening.database_id != database_id) {
      fail(Errc::incompatible, file.path(), "is the log of another database; put back the main file that ",
           "belongs with it, or delete it if the main file was replaced on purpose");
    }
    highest_generation = std::max(highest_generation, generation_of(header->record.position));
    headers.emplace(generation_of(header->record.position), *header);
    if (header->opening.horizon > horizon.key)
      horizon = {header->opening.horizon, header->opening.carry_list};
  }
  // A closer may start a generation with an earlier horizon after the floor is set. If a later header names
  // a horizon inside it, it is part of the log after all.
  std::erase_if(headers, [&](const auto& entry) {
    const bool holds_horizon = horizon.key > floor && entry.first >= generation_of(horizon.key);
    return entry.second.opening.horizon < floor && !holds_horizon;
  });
  if (planted("recovery_starts_at_oldest") && !headers.empty()) {
    horizon = {headers.begin()->second.opening.horizon, headers.begin()->second.opening.carry_list};
  }
}

void recover(const Log& log, const LogSurvey& survey, bool writable) {
  Recovery recovery(log, survey);
  recovery.replay();
  recovery.check_for_damage();
  recovery.make_tail_durable(writable);
  recovery.publish();
}

}  // namespace wharf
