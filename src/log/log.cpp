#include "log/log.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {

Log::Log(const Region& region, const platform::File& file, const platform::File& reader)
    : region_(region),
      file_(file),
      mapping_(reader.map(uint64_t{segments_max} * region.header().segment_bytes, platform::Access::read)),
      segments_(region, file) {}

Head Log::settled_head(Buffer& scratch) const {
  const Head head{region_->head.load()};
  const auto settled = [&] { return region_->indexed.load() >= head.end(); };
  if (settled() || planted("skip_finishing_index")) return head;

  // Not indexed means not durable, and so its staging buffer has not been reused.
  const char* staged = region_.staging(head.last_record());
  RecordHeader header{};
  platform::copy_shared(&header, staged, sizeof header);
  if (settled()) return head;
  scratch.clear();
  platform::copy_shared(scratch.extend(header.bytes).data(), staged, header.bytes);
  if (settled()) return head;

  reached("log.finished_anothers_record");
  index_record(region_, scratch.span(), head.last_record());
  region_->indexed.raise(head.end());
  return head;
}

void Log::fail_damaged(Position position) const {
  fail(Errc::corrupt, file_.path(), "the record at offset ", offset_of(position), " of generation ",
       generation_of(position), " is damaged; salvage the database or restore a backup");
}

void Log::copy_durable(Position position, MutableBytes into, Source source) const {
  const std::optional<uint32_t> segment = segments_.find(generation_of(position));
  if (segment) {
    const uint64_t offset = segments_.file_offset(*segment) + offset_of(position);
    if (source == Source::mapping) {
      platform::copy_shared(into.data(), mapping_.data() + offset, into.size());
    } else {
      std::ranges::fill(into.subspan(file_.read(offset, into)), 0);
    }
  }
  if (position < region_->horizon.key() && !planted("read_without_recheck")) {
    reached("log.read_overtaken");
    throw Overtaken{};
  }
  if (!segment) fail_damaged(position);
}

void Log::copy(const Link& link, uint32_t offset, MutableBytes into, Source source) const {
  if (offset_of(link.position) + offset + into.size() > region_.header().segment_bytes) {
    fail_damaged(link.position);
  }
  if (link.position >= region_->durable.load()) {
    platform::copy_shared(into.data(), region_.staging(link.staged) + offset, into.size());
    if (link.position >= region_->durable.load() || planted("staging_read_without_recheck")) return;
    reached("log.staging_read_overtaken");
  }
  copy_durable(link.position + offset, into, source);
}

std::optional<Entry> Log::try_read_entry(const Link& link, Buffer& buffer, Source source) const {
  Entry entry{link.position, {}, buffer.size()};
  copy(link, 0, mutable_bytes_of(entry.header), source);
  if (entry.header.bytes() > region_.header().segment_bytes) fail_damaged(link.position);
  const MutableBytes bytes = buffer.extend(entry.header.bytes());
  store(bytes.data(), entry.header);
  if (bytes.size() > sizeof entry.header)
    copy(link, sizeof entry.header, bytes.subspan(sizeof entry.header), source);
  if (is_sealed(bytes, link.position) && entry.header.page() == link.page) return entry;
  buffer.shrink_to(entry.offset);
  return std::nullopt;
}

// One failed read leaves zeros in the mapping for good, so only the file can say that an entry is damaged.
Entry Log::read_entry(const Link& link, Buffer& buffer) const {
  for (const Source source : {Source::mapping, Source::file}) {
    if (const std::optional<Entry> entry = try_read_entry(link, buffer, source)) return *entry;
  }
  fail_damaged(link.position);
}

// Goes backwards through the generations, since each opening says where the one before it ended.
void Log::scan(Position begin, Position end, const std::function<void(ByteSpan)>& visit) const {
  Buffer buffer;
  while (end > begin) {
    const Position start = start_of(generation_of(end));
    // The part before `begin` may be below the horizon, but the segment is kept while any of it is above.
    const std::optional<uint32_t> segment = segments_.find(generation_of(end));
    buffer.clear();
    const MutableBytes bytes = buffer.extend(offset_of(end) + 1);
    if (segment) {
      const uint32_t first = offset_of(std::max(begin, start));
      if (first != 0) file_.read(segments_.file_offset(*segment), bytes.first(opening_record_bytes));
      file_.read(segments_.file_offset(*segment) + first, bytes.subspan(first));
    }
    if (begin < region_->horizon.key()) throw Overtaken{};
    if (!segment || bytes.size() <= opening_record_bytes) fail_damaged(start);

    const uint64_t salt = load<Opening>(&bytes[sizeof(RecordHeader)]).salt;
    for (Position at = std::max(begin, start); at < end;) {
      const std::optional<RecordHeader> record = parse_record(bytes.subspan(offset_of(at)), at, salt);
      if (!record) fail_damaged(at);
      visit(bytes.subspan(offset_of(at), record->bytes));
      at = record->end();
    }
    end = load<RecordHeader>(bytes.data()).previous_end;
  }
}

uint64_t Log::distance(Position begin, Position end) const {
  const auto linear = [&](Position position) {
    return generation_of(position) * region_.header().segment_bytes + offset_of(position);
  };
  return end > begin ? linear(end) - linear(begin) : 0;
}

}  // namespace wharf
