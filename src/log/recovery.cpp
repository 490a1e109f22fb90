#include "log/recovery.h"

#include <deque>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

class Recovery {
 public:
  Recovery(const Log& log, const LogSurvey& survey)
      : log_(log),
        region_(log.region()),
        survey_(survey),
        scanner_(log.file(), survey),
        horizon_(survey.horizon),
        durable_(survey.horizon.position) {}

  void replay();
  void make_tail_durable(bool writable);
  void publish() const;

 private:
  struct TailRecord {
    LogPosition end;
    uint64_t file_offset;
    std::vector<char> bytes;
  };

  void adopt(const RecordHeader& header, ByteSpan record, uint64_t file_offset);

  const Log& log_;
  const Region& region_;
  const LogSurvey& survey_;
  LogScanner scanner_;
  Horizon horizon_;              // the highest that a segment header or an adopted reset record names
  LogPosition durable_;          // as far as the adopted records prove
  std::deque<TailRecord> tail_;  // the records past durable_
};

void Recovery::adopt(const RecordHeader& header, ByteSpan record, uint64_t file_offset) {
  if (!is_well_formed(record)) {
    fail(Errc::corrupt, log_.file().path(), "has a malformed record at position ", header.position,
         "; salvage the database or restore a backup");
  }
  index_record(region_, record, 0);
  if (header.kind == RecordKind::reset && record.size() == sizeof header + sizeof(Horizon)) {
    const auto named = load<Horizon>(&record[sizeof header]);
    if (named.position > horizon_.position) horizon_ = named;
  }
  durable_ = std::max(durable_, header.durable);
  tail_.push_back({header.end(), file_offset, {record.begin(), record.end()}});
  while (!tail_.empty() && tail_.front().end <= durable_) tail_.pop_front();
}

void Recovery::replay() {
  scanner_.follow(std::bind_front(&Recovery::adopt, this));
  if (scanner_.ends_in_damage()) {
    fail(Errc::corrupt, log_.file().path(), "is damaged at offset ", offset_of(scanner_.end()),
         " of generation ", generation_of(scanner_.end()),
         ", before commits that were durable; salvage the database or restore a backup");
  }
  for (const SegmentHeader* header : scanner_.followed()) {
    log_.segments().adopt(generation_of(header->record.position), header->segment);
  }
}

// What we read may be only in the page cache, and marked clean there if a sync failed. Such bytes can
// be evicted at any time, so we write the copy that we verified.
void Recovery::make_tail_durable(bool writable) {
  if (scanner_.end() == durable_) return;
  reached("recovery.before_rewrite");
  if (writable) {
    for (const TailRecord& record : tail_) log_.file().write(record.file_offset, record.bytes);
  }
  log_.file().sync();
  // Without the rewrite, our sync neither stores such bytes nor hears of that failure, so ask the disk.
  const auto on_disk = [&](const TailRecord& record) {
    return log_.file().is_on_disk(record.file_offset, record.bytes);
  };
  if (!writable && !std::ranges::all_of(tail_, on_disk)) {
    fail(Errc::io, log_.file().path(),
         "ends with commits that the disk failed to store; open the database once ",
         "with write access, which stores them");
  }
}

void Recovery::publish() const {
  const LogPosition end = scanner_.end();
  region_->segments.count.raise(survey_.segment_count);
  if (horizon_.position > end || horizon_.carry_list >= end) {
    fail(Errc::corrupt, log_.file().path(),
         "ends before its last checkpoint does; salvage the database or restore a backup");
  }
  log_.reset().recover(horizon_, end);
  region_->flush.durable.store(end);
  region_->log.indexed.store(end);
  region_->log.head.raise({end, 0});

  // The highest horizon may be named only by an orphan, which is about to be overwritten. So segments
  // are kept from the highest that an adopted header names.
  log_.reset().note_durable(region_.header().floor);
  for (const SegmentHeader* header : scanner_.followed()) log_.reset().note_durable(header->opening.horizon);
  for (const auto& [generation, header] : survey_.headers) {
    if (generation < generation_of(survey_.horizon.position))
      log_.segments().adopt(generation, header.segment);
  }
  log_.reset().check_order();
}

}  // namespace

void recover(const Log& log, const LogSurvey& survey, bool writable) {
  Recovery recovery(log, survey);
  recovery.replay();
  recovery.make_tail_durable(writable);
  recovery.publish();
}

}  // namespace wharf
