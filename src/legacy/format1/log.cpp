#include "legacy/format1/log.h"

#include <numeric>

#include "base/page_image.h"
#include "log/bad_blocks.h"
#include "log/delta.h"
#include "log/record.h"
#include "wharf/limits.h"

namespace wharf::format1 {
namespace {

constexpr uint64_t log_segments_max = 2048;

}  // namespace

Log::Log(platform::File file, uint32_t page_bytes, const std::optional<Header>& header,
         IfUnreadable if_unreadable)
    : file_(std::move(file)),
      if_unreadable_(if_unreadable),
      segment_bytes_(header ? header->segment_bytes : find_segment_bytes(page_bytes)) {
  const uint64_t bytes = std::min(file_.status().size, log_segments_max * segment_bytes_);
  for (uint64_t offset = 0; offset < bytes; offset += segment_bytes_) {
    const std::optional<Segment> segment = read_opening(offset);
    if (!segment) {
      without_opening_.push_back(offset);
    } else if (header && segment->database_id != header->database_id) {
      has_foreign_segments_ = true;
    } else {
      segments_.emplace(generation_of(segment->position), *segment);
      highest_generation_ = segments_.rbegin()->first;
    }
  }
}

std::optional<Log::Record> Log::parse_record(ByteSpan bytes, LogPosition position, uint64_t salt) {
  if (bytes.size() < sizeof(Record)) return std::nullopt;
  const auto record = load<Record>(bytes.data());
  const bool intact = record.position == position && record.bytes >= sizeof record && record.bytes % 8 == 0 &&
                      record.bytes < bytes.size() && is_sealed(bytes.first(record.bytes), salt);
  return intact ? std::optional(record) : std::nullopt;
}

void Log::read_or_note(uint64_t offset, MutableBytes into) {
  if (if_unreadable_ == IfUnreadable::fail) return void(file_.read(offset, into));
  if (!read_around_bad_blocks(file_, offset, into).empty()) has_bad_blocks_ = true;
}

std::optional<Log::Segment> Log::read_opening(uint64_t offset) {
  Opening opening{};
  read_or_note(offset, mutable_bytes_of(opening));
  const bool intact = opening.kind == Record::opening && opening.bytes == sizeof opening &&
                      offset_of(opening.position) == 0 && opening.previous_end < opening.position &&
                      is_sealed(bytes_of(opening), opening.salt());
  return intact ? std::optional(Segment{opening, offset}) : std::nullopt;
}

// Every opening lies at a multiple of the true size, so this is one too. If it is larger, no opening lies in
// between, and records that are read past a segment's end are of another generation.
uint64_t Log::find_segment_bytes(uint32_t page_bytes) {
  uint64_t bytes = uint64_t{1} << offset_bits;
  for (uint64_t offset = 0; offset < file_.status().size;
       offset += uint64_t{segment_pages_min} * page_bytes) {
    if (read_opening(offset)) bytes = std::gcd(bytes, offset);
  }
  return bytes;
}

std::vector<char> Log::read_segment(uint64_t offset) {
  std::vector<char> bytes(segment_bytes_);
  read_or_note(offset, bytes);
  return bytes;
}

// Those who were still attached may have begun generations after the file was closed, but with no commit.
bool Log::may_hold_more_than(const Header& header) const {
  if (has_foreign_segments_ || (!segments_.empty() && !segments_.rbegin()->second.is_of(header.tag)))
    return true;
  for (auto at = segments_.lower_bound(generation_of(header.floor)); at != segments_.end(); ++at) {
    std::vector<char> bytes(segment_bytes_);
    file_.read(at->second.offset, bytes);
    LogPosition position = at->second.position;
    while (const std::optional<Record> record =
               parse_record(ByteSpan(bytes).subspan(offset_of(position)), position, at->second.salt())) {
      if (record->kind == Record::commit) return true;
      position = position + record->bytes;
    }
  }
  return false;
}

bool Log::follow(LogPosition floor, uint32_t tag) {
  horizon_ = {floor, no_position};
  for (const auto& [generation, segment] : segments_) {
    if (segment.horizon.position > horizon_.position) horizon_ = segment.horizon;
  }
  std::erase_if(segments_, [&](const auto& entry) {  // those of earlier sessions
    const bool holds_horizon = horizon() > floor && entry.first >= generation_of(horizon());
    return entry.second.horizon.position < floor && !holds_horizon;
  });
  if (std::ranges::none_of(segments_, [&](const auto& entry) { return entry.second.is_of(tag); }))
    return false;

  // A generation's successor is the newest that says that it follows it. Others are orphans of a crash.
  std::map<Generation, const Segment*> successors;
  for (const auto& [generation, segment] : segments_)
    successors[generation_of(segment.previous_end)] = &segment;
  for (end_ = horizon();;) {
    const Segment* next = successors[generation_of(end_)];
    if (const auto current = segments_.find(generation_of(end_)); current != segments_.end())
      follow_segment(current->second, next != nullptr ? next->previous_end : last_position);
    if (next == nullptr || next->previous_end != end_) break;
    end_ = next->position;
  }

  index_carried();
  damaged_ = damaged_ || horizon() > end_;
  for (auto at = segments_.lower_bound(generation_of(end_)); at != segments_.end(); ++at)
    damaged_ = damaged_ || shows_more_was_durable(at->second.offset, at->second.salt());
  for (const uint64_t offset : without_opening_)  // the opening itself may be what was damaged
    damaged_ = damaged_ || shows_more_was_durable(offset, segments_.rbegin()->second.salt());
  return true;
}

void Log::follow_segment(const Segment& segment, LogPosition stop) {
  const std::vector<char> bytes = read_segment(segment.offset);
  while (end_ < stop && offset_of(end_) < bytes.size()) {
    const ByteSpan rest = ByteSpan(bytes).subspan(offset_of(end_));
    const std::optional<Record> record = parse_record(rest, end_, segment.salt());
    if (!record) return;
    if (record->kind == Record::commit) index_commit(*record, rest.first(record->bytes));
    if (record->kind == Record::reset && record->bytes >= sizeof(Record) + sizeof(Horizon)) {
      const auto named = load<Horizon>(&rest[sizeof(Record)]);
      if (named.position > horizon()) horizon_ = named;
    }
    end_ = end_ + record->bytes;
  }
}

void Log::index_commit(const Record& record, ByteSpan bytes) {
  for (size_t at = sizeof record; at + sizeof(Entry) <= bytes.size();) {
    const auto entry = load<Entry>(&bytes[at]);
    const uint64_t entry_bytes = round_up(entry.delta_offset() + entry.delta_bytes, 8);
    const PageId id = entry.previous.page;
    if (at + entry_bytes > bytes.size() || id >= limits::pages_max) {
      damaged_ = true;
      return;
    }
    page_limit_ = std::max(page_limit_, id + 1);
    std::vector<LogPosition>& changes = changes_[id];
    if (entry.depth == 0) changes.clear();
    changes.push_back(record.position + at);
    at += entry_bytes;
  }
}

void Log::index_carried() {
  if (horizon_.carry_list == no_position) return;
  Buffer links;
  const Entry list = read_entry(horizon_.carry_list, links);
  if (horizon_.carry_list >= end_ || list.checksum == 0) {
    damaged_ = true;
    return;
  }
  for (size_t at = 0; at + sizeof(Link) <= links.size(); at += sizeof(Link)) {
    const auto link = load<Link>(links.data() + at);
    carried_.emplace(link.page, link.position);
    if (link.page < limits::pages_max) page_limit_ = std::max(page_limit_, link.page + 1);
  }
}

// Looks for an intact record anywhere in the segment, since the sizes before it may be lost.
bool Log::shows_more_was_durable(uint64_t offset, uint64_t salt) {
  const std::vector<char> bytes = read_segment(offset);
  for (size_t at = 0; at + sizeof(Record) <= bytes.size(); at += 8) {
    const auto position = load<LogPosition>(&bytes[at + offsetof(Record, position)]);
    if (offset_of(position) != at || position <= end_) continue;
    const std::optional<Record> record = parse_record(ByteSpan(bytes).subspan(at), position, salt);
    if (record && record->durable > end_) return true;
  }
  return false;
}

bool Log::lacks_part_of_segment(Generation generation) const {
  const auto found = segments_.find(generation);
  return found != segments_.end() && file_.status().size < found->second.offset + segment_bytes_;
}

// All zeros, with no delta, if it is missing or damaged.
Log::Entry Log::read_entry(LogPosition position, Buffer& delta) const {
  delta.clear();
  const auto segment = segments_.find(generation_of(position));
  if (segment == segments_.end()) return {};
  const uint64_t offset = segment->second.offset + offset_of(position);
  Entry entry{};
  file_.read(offset, mutable_bytes_of(entry));
  if (entry.delta_bytes > segment_bytes_) return {};
  std::vector<char> bytes(round_up(entry.delta_offset() + entry.delta_bytes, 8));
  file_.read(offset, bytes);
  if (!is_sealed(bytes, number_of(position))) return {};
  delta.append(ByteSpan(bytes).subspan(entry.delta_offset(), entry.delta_bytes));
  return entry;
}

bool Log::read_carried(PageId id, MutableBytes page) const {
  const auto found = carried_.find(id);
  if (found == carried_.end()) return false;
  Buffer image;
  read_entry(found->second, image);
  std::ranges::fill(page, '\0');
  std::copy_n(image.data(), std::min(image.size(), page.size()), page.data());
  return true;
}

// A delta holds the new bytes themselves, so it mends a page that a checkpoint had half written.
void Log::apply_changes(PageId id, MutableBytes page) const {
  const auto found = changes_.find(id);
  if (found == changes_.end()) return;
  Buffer delta;
  for (const LogPosition position : found->second) {
    if (position < horizon()) continue;
    const Entry entry = read_entry(position, delta);
    if (entry.depth == 0) std::ranges::fill(page, '\0');
    if (!apply_delta(delta.span(), body_of(page))) std::ranges::fill(page, '\0');
    store(page.data(), PageHeader{0, id, entry.page_checksum, position});
  }
}

}  // namespace wharf::format1
