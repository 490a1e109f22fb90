#include "files/staleness.h"

namespace wharf {

// The next record lies at the head, unless it began a generation. A commit notes that before it returns.
void StalenessCheck::check_quickly() {
  const LogPosition head = region_->log.head.key();
  if (log_.seems_to_have_record_at(head) && region_->log.head.key() <= head) return check_exactly();
  note_durable(glance_at_log_note(files_.main(), region_.header().database_id));
  require_durable(durable_seen_.load());
}

// A file that cannot be read proves nothing. Whoever needs those bytes reports that.
void StalenessCheck::check_exactly() {
  const LogPosition durable = region_->flush.durable.load();
  const LogPosition head = region_->log.head.key();
  region_.check_exactly();
  note_durable(durable);
  bool suspect = false;
  succeeds([&] { suspect = may_have_record_at(head); });
  if (suspect && region_->log.head.key() <= head) log_.check_head_is_current();
  succeeds([&] {
    const std::optional<FileHeader> header = read_file_header(files_.main());
    if (header && header->identity.database_id == region_.header().database_id)
      note_durable(header->log_reached);
  });
  require_durable(durable_seen_.load());
}

void StalenessCheck::require_durable(LogPosition position) const {
  if (region_->flush.durable.load() < position) region_.end_session();
}

bool StalenessCheck::may_have_record_at(LogPosition position) const {
  const std::optional<uint32_t> segment = log_.segments().find(generation_of(position));
  RecordHeader record{};
  if (segment) log_.segments().read(*segment, offset_of(position), mutable_bytes_of(record));
  return record.position == position;
}

}  // namespace wharf
