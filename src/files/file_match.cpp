#include "files/file_match.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "base/page_image.h"

namespace wharf {
namespace {

using platform::File;

constexpr size_t scan_bytes = 1 << 20;
constexpr uint32_t segment_bytes_min = segment_pages_min * page_bytes_min;

static_assert(offsetof(SharedState, flush.durable_in) - offsetof(SharedState, flush.durable) ==
              offsetof(Witness, durable_in));

// Whatever its database's geometry.
bool has_segment_header(const File& log) {
  const uint64_t bytes = std::min(log.status().size, uint64_t{segments_max} << offset_bits);
  for (uint32_t index = 0; uint64_t{index} * segment_bytes_min < bytes; ++index) {
    if (read_segment_header(log, index, segment_bytes_min)) return true;
  }
  return false;
}

LogSurvey survey_all(const File& log, const Identity& identity) {
  return {log, identity.segment_bytes, identity.database_id, no_position, LogSurvey::IfForeign::pass_over};
}

bool written_by_last_committers(const SegmentHeader& header, const FileHeader& main) {
  return main.tag == HistoryTag::unknown || own_tag(header.opening.salt) == main.tag;
}

bool of_same_history(const SegmentHeader& header, const FileHeader& main) {
  return written_by_last_committers(header, main) || parent_tag(header.opening.salt) == main.tag;
}

bool has_commit(const File& log, uint32_t segment_bytes, const SegmentHeader& header, LogPosition from) {
  std::vector<char> bytes;
  for (LogPosition at = from; generation_of(at) == generation_of(header.record.position);
       at = at + (bytes.size() - 1)) {
    const uint64_t offset = uint64_t{header.segment} * segment_bytes + offset_of(at);
    RecordHeader record{};
    log.read(offset, mutable_bytes_of(record));
    if (record.position != at || record.bytes > segment_bytes) break;
    bytes.resize(record.bytes + 1);
    log.read(offset, bytes);
    if (!parse_record(bytes, at, header.opening.salt)) break;
    if (record.kind == RecordKind::commit) return true;
  }
  return false;
}

}  // namespace

// Goes back from the newest generation. Once one is of the file's own history, any before it are of its past.
LogKind kind_of_log(const File& log, const std::optional<FileHeader>& main) {
  const std::optional<LogSurvey> survey =
      main ? std::optional(survey_all(log, main->identity)) : std::nullopt;
  if (!survey || survey->headers.empty())
    return has_segment_header(log) ? LogKind::unsaved : LogKind::unmarked;
  if (survey->has_foreign_segments) return LogKind::unsaved;
  bool own_history = false;
  for (auto newest = survey->headers.rbegin(); newest != survey->headers.rend(); ++newest) {
    const auto& [generation, header] = *newest;
    if (std::exchange(own_history, of_same_history(header, *main)) && !own_history) break;
    const bool own = written_by_last_committers(header, *main);
    // Those between the last checkpoint and the floor were cut off by a recovery, and never acknowledged.
    if (own && generation > generation_of(main->last_target) && generation < generation_of(main->floor()))
      continue;
    const LogPosition from = std::max(header.record.position, own ? main->last_target : no_position);
    if (has_commit(log, survey->segment_bytes, header, from)) return LogKind::unsaved;
    if (own_history && generation <= generation_of(main->last_target)) break;
  }
  return LogKind::spent;
}

LogPosition first_unused_position(const FileHeader& main, const File& log) {
  const Generation in_log = survey_all(log, main.identity).highest_generation;
  const Generation used = std::max({generation_of(main.closed.floor) - 1, generation_of(main.last_target),
                                    generation_of(main.log_reached), in_log});
  return start_of(used + 1);
}

LogSurvey survey_own_log(const FileHeader& main, const std::string& main_path, const File& log) {
  LogSurvey survey(log, main.identity.segment_bytes, main.identity.database_id, main.floor());
  if (std::ranges::none_of(survey.headers,
                           [&](const auto& entry) { return of_same_history(entry.second, main); })) {
    fail(Errc::incompatible, main_path, "was not closed cleanly, and ", log.path(),
         " is missing or is not the log that it was using; put that log back, or salvage the database ",
         "without its latest commits. If another database has had this name since, the log was set aside as ",
         log.path(), "-aside-*");
  }
  return survey;
}

Witness Witness::read(const std::string& shared_path) {
  Witness witness;
  if (const std::optional<File> file = File::open(shared_path, platform::Access::read))
    file->read(offsetof(SharedState, flush.durable), mutable_bytes_of(witness));
  return witness;
}

uint64_t Witness::log_run(uint64_t database_id, LogPosition floor, HistoryTag tag) {
  return checksum(bytes_of(floor), database_id + static_cast<uint32_t>(tag));
}

void check_same_time(const FileHeader& main, const std::string& main_path, const File& log,
                     const LogSurvey& survey, const Witness& witness, const Recovered& recovered) {
  if (!is_intact(recovered.checkpoint_page, checkpoint_page))
    fail(Errc::corrupt, main_path, "page 1 is damaged; salvage the database or restore a backup");
  if (!main.needs_log()) return;

  const bool older =
      recovered.horizon > main.floor() && horizon_served(recovered.checkpoint_page) < recovered.horizon;
  if (older || std::max(header_of(recovered.checkpoint_page).stamp, main.log_reached) > recovered.end) {
    fail(Errc::incompatible, main_path, "is ", older ? "older" : "newer", " than its log ", log.path(),
         ", so one of them is cut short or is a copy from another time; put back the right one, or salvage "
         "the database");
  }
  // Where there is a tag, a segment has its whole length before its first record is written, and that length
  // is durable with the record.
  const auto last = survey.headers.find(generation_of(recovered.end));
  const bool cut = main.tag != HistoryTag::unknown && last != survey.headers.end() &&
                   last->first <= generation_of(main.log_reached) &&
                   log.status().size < uint64_t{last->second.segment + 1} * survey.segment_bytes;
  if (cut || witness.saw_more(main, recovered.end)) {
    fail(Errc::corrupt, log.path(), "lacks commits that were durable: it is damaged, cut short or an ",
         "older copy; put back the right log. If the main file was put back with it, delete ", main_path,
         "-shm");
  }
}

void check_has_no_later_page(const File& file, uint32_t page_bytes, LogPosition end,
                             const std::function<bool()>& still_wanted) {
  reached("open.checking_copy");
  std::vector<char> pages(scan_bytes);
  for (uint64_t offset = 0; const size_t size = file.read(offset, pages); offset += size) {
    if (!still_wanted()) return;
    file.start_read(offset + size, 2 * scan_bytes);
    for (size_t at = 0; at + page_bytes <= size; at += page_bytes) {
      const ByteSpan page = ByteSpan(pages).subspan(at, page_bytes);
      const auto id = static_cast<PageId>((offset + at) / page_bytes);
      // One that is not intact is never served, unless the log mends it.
      if (id < first_user_page || header_of(page).stamp <= end || !is_intact(page, id)) continue;
      fail(Errc::incompatible, file.path(), "page ", id, " is newer than the rest, which is a copy from ",
           "another time: the database was copied while in use. Copy a live database with `wharf backup`; ",
           "`wharf salvage` rescues what it can from this one");
    }
  }
}

}  // namespace wharf
