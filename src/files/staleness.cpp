#include "files/staleness.h"

namespace wharf {
namespace {

constexpr platform::Nanos reading_interval = 50 * platform::millisecond;

}  // namespace

void StalenessCheck::check_quickly(platform::Nanos now) {
  if (now - static_cast<platform::Nanos>(checked_at_.get()) >= reading_interval) return check_exactly();
  require_durable(durable_seen_.load());
}

// A file that cannot be read proves nothing. Whoever needs those bytes reports that.
void StalenessCheck::check_exactly() {
  const platform::Nanos began = platform::now();
  const LogPosition durable = region_->flush.durable.load();
  const LogPosition head = region_->log.head.key();
  region_.check_quickly();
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
  checked_at_.set(began);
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
