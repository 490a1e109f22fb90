#include "legacy/log.h"

#include <numeric>

#include "base/hooks.h"
#include "log/delta.h"
#include "log/record.h"
#include "log/rewrite.h"
#include "wharf/limits.h"

namespace wharf::legacy {
namespace {

constexpr uint64_t log_segments_max = 2048;

// Wharf 0.2.4 wrote in a segment's last word how far it had synced that generation. no_position if the word is not that.
LogPosition position_in_trailer(uint64_t trailer, Generation generation, uint64_t salt) {
  const LogPosition end = start_of(generation) + offset_of(LogPosition{trailer});
  return trailer == (checksum(bytes_of(end), salt) << offset_bits | offset_of(end)) ? end : no_position;
}

}  // namespace

platform::Path Log::path_beside(const platform::File& main, uint32_t format) {
  return platform::sibling_path(main.path(), format == 1 ? "-log" : "-wal");
}

std::optional<Log> Log::open(const platform::File& main, const Header& header) {
  std::optional<platform::File> file =
      platform::File::open(path_beside(main, header.format), platform::Access::read);
  if (!file) return std::nullopt;
  return Log(std::move(*file), header);
}

Log::Log(platform::File file, const Header& header)
    : file_(std::move(file)),
      format_(header.format),
      segment_bytes_(header.segment_bytes != 0 ? header.segment_bytes
                                               : find_segment_bytes(header.page_bytes)) {
  const uint64_t bytes = std::min(file_.status().size, log_segments_max * segment_bytes_);
  for (uint64_t offset = 0; offset < bytes; offset += segment_bytes_) {
    const std::optional<Segment> segment = read_opening(offset);
    if (!segment) {
      without_opening_.push_back(offset);
    } else if (header.database_id != 0 && segment->database_id != header.database_id) {
      has_foreign_segments_ = true;
    } else {
      segments_.emplace(generation_of(segment->position), *segment);
      highest_generation_ = segments_.rbegin()->first;
      fingerprint_ = segments_.rbegin()->second.checksum;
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

std::optional<Log::Segment> Log::read_opening(uint64_t offset) {
  struct Opening : Record {
    uint64_t database_id, salt;
    std::array<uint64_t, 3> rest;
  } opening{};
  if (!read_around_bad_blocks(file_, offset, mutable_bytes_of(opening)).empty()) may_hide_commits_ = true;
  if (opening.kind != Record::opening || opening.bytes != sizeof opening ||
      offset_of(opening.position) != 0 || opening.previous_end >= opening.position ||
      !is_sealed(bytes_of(opening), opening.salt))
    return std::nullopt;
  const LogPosition first{opening.rest[0]}, second{opening.rest[1]};
  if (format_ == 1) return Segment{opening, offset, opening.database_id, opening.salt, 0, {first, second}};
  return Segment{opening, offset, opening.database_id, opening.salt, opening.rest[0], {second, no_position}};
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

// Format 2 put up with a bad block past the log's end, where the disk may have failed to store zeros. See note_stop.
std::vector<char> Log::read_segment(uint64_t offset) {
  std::vector<char> bytes(segment_bytes_);
  bad_blocks_ = read_around_bad_blocks(file_, offset, bytes);
  if (format_ == 1 && !bad_blocks_.empty()) may_hide_commits_ = true;
  return bytes;
}

// Those who were still attached may have begun generations after the file was closed, but with no commit.
bool Log::may_hold_more_than(const Header& header) const {
  if (has_foreign_segments_ || may_hide_commits_ ||
      (!segments_.empty() && !segments_.rbegin()->second.is_of(header.tag)))
    return true;
  const LogPosition from = format_ == 1 ? header.floor : header.horizon;
  for (auto at = segments_.lower_bound(generation_of(from)); at != segments_.end(); ++at) {
    std::vector<char> bytes(segment_bytes_);
    if (!read_around_bad_blocks(file_, at->second.offset, bytes).empty()) return true;
    LogPosition position = at->second.position;
    while (const std::optional<Record> record =
               parse_record(ByteSpan(bytes).subspan(offset_of(position)), position, at->second.salt)) {
      if (record->kind == Record::commit && position >= from) return true;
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
  std::erase_if(segments_, [&](const auto& entry) {  // those of earlier logs
    const bool holds_horizon = format_ == 1 && horizon() > floor && entry.first >= generation_of(horizon());
    return entry.second.horizon.position < floor && !holds_horizon;
  });
  if (std::ranges::none_of(segments_, [&](const auto& entry) { return entry.second.is_of(tag); }))
    return false;

  // In format 2 the salts link the generations that are followed, so one of them must have the tag.
  bool has_tag = format_ == 1;
  for (end_ = start_ = horizon();;) {
    const Segment* next = successor_of(generation_of(end_));
    if (const auto current = segments_.find(generation_of(end_)); current != segments_.end()) {
      follow_segment(current->second, next != nullptr ? next->previous_end : last_position);
      has_tag = has_tag || current->second.is_of(tag);
    }
    if (next == nullptr || next->previous_end != end_) break;
    end_ = next->position;
  }

  index_carried();
  damaged_ = damaged_ || horizon() > end_;
  for (auto at = segments_.lower_bound(generation_of(end_)); at != segments_.end(); ++at)
    damaged_ = damaged_ || shows_more_was_durable(at->second.offset, at->first, at->second.salt);
  for (const uint64_t offset : without_opening_) {  // the opening itself may be what was damaged
    damaged_ =
        damaged_ || shows_more_was_durable(offset, generation_of(end_) + 1, segments_.rbegin()->second.salt);
  }
  return has_tag || damaged_;
}

// A generation's successor is the newest that says that it follows it. Others are orphans of a crash.
const Log::Segment* Log::successor_of(Generation generation) const {
  const auto current = segments_.find(generation);
  const uint64_t salt = format_ == 1 || current == segments_.end() ? 0 : current->second.salt;
  const Segment* successor = nullptr;
  for (const auto& [number, segment] : segments_) {
    if (generation_of(segment.previous_end) == generation && segment.previous_salt == salt)
      successor = &segment;
  }
  return successor;
}

void Log::follow_segment(const Segment& segment, LogPosition stop) {
  const std::vector<char> bytes = read_segment(segment.offset);
  for (;;) {
    const ByteSpan rest = ByteSpan(bytes).subspan(std::min<size_t>(offset_of(end_), bytes.size()));
    const std::optional<Record> record = end_ < stop ? parse_record(rest, end_, segment.salt) : std::nullopt;
    if (!record) return end_ < stop ? note_stop(segment, rest) : void();
    const ByteSpan whole = rest.first(record->bytes);
    index_record(*record, whole);
    tail_.push_back({end_ + record->bytes, segment.offset + offset_of(end_), {whole.begin(), whole.end()}});
    durable_ = std::max(durable_, record->durable);
    while (!tail_.empty() && tail_.front().end <= durable_) tail_.pop_front();
    end_ = end_ + record->bytes;
  }
}

// `rest` does not start with the next record. That ends the log only if the bytes that say so are in the file, and
// could be read. A segment of format 1 had its whole length, and one of format 2 reached past the next record's header.
void Log::note_stop(const Segment& segment, ByteSpan rest) {
  Record next{};
  std::copy_n(rest.data(), std::min(sizeof next, rest.size()), mutable_bytes_of(next).data());
  const uint64_t begin = segment.offset + offset_of(end_), segment_end = segment.offset + segment_bytes_;
  const uint64_t reach = begin + std::max<uint64_t>(sizeof next, next.position == end_ ? next.bytes : 0);
  needed_bytes_ = format_ == 1 ? segment_end : std::min(reach, segment_end);
  for (const platform::ByteRange bad : bad_blocks_)
    may_hide_commits_ = may_hide_commits_ || (bad.end() > begin && bad.offset < reach);
}

// Until a generation's first flush, a power cut may take back the file's length. A later record shows that flush. So
// does the header's note, except in Wharf 0.1.0, which had no tags.
bool Log::is_cut_short(const Header& header) const {
  const Generation last = generation_of(end_);
  const bool was_flushed =
      durable_ > start_of(last) || (header.tag != 0 && last <= generation_of(header.log_reached));
  return was_flushed && file_.status().size < needed_bytes_;
}

void Log::index_record(const Record& record, ByteSpan bytes) {
  const ByteSpan body = bytes.subspan(sizeof record);
  if (record.kind == Record::commit) {
    index_commit(record, bytes);
  } else if (format_ == 1 && record.kind == Record::reset_of_format_1 && body.size() >= sizeof(Horizon)) {
    if (const auto named = load<Horizon>(body.data()); named.position > horizon()) horizon_ = named;
  } else if (format_ == 2 && record.kind == Record::reset_of_format_2 &&
             body.size() >= sizeof(LogPosition) + sizeof(RootRef)) {
    horizon_.position = std::max(horizon(), load<LogPosition>(body.data()));
    if (const auto root = load<RootRef>(&body[sizeof(LogPosition)]); root.serial > newest_root_.serial)
      newest_root_ = root;
  }
}

void Log::index_commit(const Record& record, ByteSpan bytes) {
  for (size_t at = sizeof record; at + sizeof(Entry) <= bytes.size();) {
    const auto entry = load<Entry>(&bytes[at]);
    const PageId id = entry.previous.page;
    if (at + entry.bytes() > bytes.size() || id >= limits::pages_max) {
      damaged_ = true;
      return;
    }
    page_limit_ = std::max(page_limit_, id + 1);
    changes_[id].push_back(record.position + at);
    at += entry.bytes();
  }
}

void Log::index_carried() {
  if (horizon_.carry_list == no_position) return;
  const std::optional<Version> list = read_entry(horizon_.carry_list);
  if (horizon_.carry_list >= end_ || !list) {
    damaged_ = true;
    return;
  }
  for (size_t at = 0; at + sizeof(Link) <= list->delta.size(); at += sizeof(Link)) {
    const auto link = load<Link>(&list->delta[at]);
    carried_.emplace(link.page, link.position);
    if (link.page < limits::pages_max) page_limit_ = std::max(page_limit_, link.page + 1);
  }
}

// Looks for an intact record anywhere in the segment, since the sizes before it may be lost.
bool Log::shows_more_was_durable(uint64_t offset, Generation generation, uint64_t salt) {
  const std::vector<char> bytes = read_segment(offset);
  const auto trailer = load<uint64_t>(&bytes[bytes.size() - sizeof(uint64_t)]);
  if (format_ == 2 && position_in_trailer(trailer, generation, salt) > end_) return true;
  for (size_t at = 0; at + sizeof(Record) <= bytes.size(); at += 8) {
    const auto position = load<LogPosition>(&bytes[at + offsetof(Record, position)]);
    if (offset_of(position) != at || position <= end_) continue;
    const std::optional<Record> record = parse_record(ByteSpan(bytes).subspan(at), position, salt);
    if (record && record->durable > end_) return true;
  }
  return false;
}

void Log::make_durable() const {
  std::optional<platform::File> writer;
  unrecorded(
      "the tail is then compared with the disk",
      [&] { writer = platform::File::open(file_.path(), platform::Access::write); }, Errc::read_only);
  if (writer && writer->status().identity == file_.status().identity) {
    reached("upgrade.rewrites_tail");
    return rewrite_and_sync(*writer, [&] {
      for (const TailRecord& record : tail_) writer->write(record.file_offset, record.bytes);
    });
  }
  // A sync alone neither stores such bytes nor need hear of the failure, so this asks the disk.
  const auto is_stored = [&](const TailRecord& record) {
    return file_.is_on_disk(record.file_offset, record.bytes);
  };
  std::ignore = file_.try_sync();
  if (std::ranges::all_of(tail_, is_stored)) return;
  fail(Errc::io, file_.path(),
       "ends with commits that the disk failed to store; open the database once with write ",
       "access to this file, which stores them");
}

std::optional<Version> Log::read_entry(LogPosition position) const {
  const auto segment = segments_.find(generation_of(position));
  if (segment == segments_.end()) return std::nullopt;
  const uint64_t offset = segment->second.offset + offset_of(position);
  Entry entry{};
  file_.read(offset, mutable_bytes_of(entry));
  if (entry.delta_bytes > segment_bytes_) return std::nullopt;
  std::string bytes(entry.bytes(), '\0');
  file_.read(offset, bytes);
  if (!is_sealed(bytes, number_of(position))) return std::nullopt;
  return Version{
      {entry.depth == 0 ? VersionHeader::whole : VersionHeader::delta, position, entry.page_checksum},
      bytes.substr(entry.delta_offset(), entry.delta_bytes)};
}

bool Log::read_carried(PageId id, MutableBytes page) const {
  const auto found = carried_.find(id);
  if (found == carried_.end()) return false;
  std::ranges::fill(page, '\0');
  if (const std::optional<Version> image = read_entry(found->second))
    image->delta.copy(page.data(), page.size());
  return true;
}

std::optional<Versions> Log::versions_of(PageId id, LogPosition from, LogPosition to) const {
  Versions versions;
  const auto found = changes_.find(id);
  if (found == changes_.end()) return versions;
  const std::vector<LogPosition>& positions = found->second;
  for (auto at = std::reverse_iterator(std::ranges::lower_bound(positions, to));
       at != positions.rend() && *at >= from; ++at) {
    std::optional<Version> version = read_entry(*at);
    // A bundle stores a delta unread, in a field that holds only the sizes that a delta can have.
    if (!version || version->delta.size() % sizeof(ChangedWords) != 0 ||
        version->delta.size() > delta_bytes_max(page_bytes_max))
      return std::nullopt;
    if (versions.emplace_back(std::move(*version)).header.kind == VersionHeader::whole) break;
  }
  std::ranges::reverse(versions);
  return versions;
}

}  // namespace wharf::legacy
