#include "ops/salvage/raw_pages.h"

#include <numeric>

#include "base/fail.h"
#include "files/file_match.h"
#include "files/log_file.h"
#include "files/side_names.h"
#include "legacy/format1/source.h"
#include "log/delta.h"
#include "ops/salvage/loose_blocks.h"
#include "read/stored_pages.h"
#include "store/image.h"
#include "tree/space.h"

namespace wharf::ops {
namespace {

using platform::File;

constexpr uint64_t unwritten_pages_max = 1 << 14;
constexpr PageId trial_pages = 4 * group_pages_max;

class Format1Pages final : public RawPages {
 public:
  Format1Pages(const File& main, const legacy::Header& header)
      : RawPages(main, header.page_bytes), source_(main, header) {
    page_limit_ = source_.page_limit();
    for (const legacy::Recovery::Doubt& doubt : source_.recovery().doubts()) doubts_.push_back(doubt.cause);
    if (const legacy::Log* log = source_.recovery().followed_log()) sources_ = {&log->file(), &main};
  }

 private:
  bool build(PageId id, MutableBytes page) override {
    using enum legacy::format1::Source::Found;
    const legacy::format1::Source::Found found = source_.try_read(id, page);
    if (found == stale) ++stale_reads_;
    if (found == too_new && doubts_.empty()) {
      doubts_.emplace_back(
          "some pages are newer than the log, as in a copy that was made during writes, so rows may be from "
          "different times, or missing");
    }
    return found != damage;
  }
  void prefetch(PageId first, uint32_t count) override { source_.prefetch(first, count); }

  legacy::format1::Source source_;
};

// Every header lies at a multiple of the true size, so this is one too. If it is larger, no header lies in
// between, and records that are read past a segment's end are of another generation.
uint32_t find_segment_bytes(const File& log, uint32_t page_bytes) {
  const uint32_t stride = segment_pages_min * page_bytes;
  uint64_t bytes = uint64_t{1} << offset_bits;
  for (uint32_t index = 0; uint64_t{index} * stride < log.status().size; ++index) {
    bool has_header = false;
    unrecorded(
        "the other headers give the size", [&] { has_header = has_header_at(log, uint64_t{index} * stride); },
        Errc::io);
    if (has_header) bytes = std::gcd(bytes, uint64_t{index} * stride);
  }
  return bytes;
}

// What salvage needs of a header is the same in formats 2 and 3.
std::optional<FileHeader> as_file_header(const legacy::Header& old) {
  if (!old.is_sound) return std::nullopt;
  FileHeader header{};
  header.identity.database_id = old.database_id;
  header.identity.segment_bytes = old.segment_bytes;
  (old.needs_log ? static_cast<Mark&>(header.in_use) : header.closed) =
      Mark{.number = 1, .floor = old.floor, .root = old.root};
  return header;
}

// Formats 2 and 3, in which a root leads to the pages.
class RootedPages final : public RawPages {
 public:
  RootedPages(const File& main, const legacy::Header& old)
      : RootedPages(main, old.page_bytes, as_file_header(old), &old) {}
  RootedPages(const File& main, uint32_t page_bytes, const std::optional<FileHeader>& header,
              const legacy::Header* old = nullptr)
      : RawPages(main, page_bytes), page_bytes_(page_bytes), header_(header) {
    if (header) named_root_ = header->winner().root;
    if (header && !header->needs_log()) node_ = header->closed.node.settings;
    choose_root(header && !header->needs_log() ? LogState::unused
                : old != nullptr               ? read_old_log(*old)
                                               : read_log());
    if (node_.is_rewriting()) {
      doubts_.emplace_back(
          "it is a standby that was taking a copy or undoing commits, so its rows may be a mixture of two "
          "states");
    }
    if (unconfirmed_ != 0 && !node_.has(NodeSettings::confirms_alone)) {
      doubts_.push_back(
          concat("it has kept the last ", unconfirmed_,
                 " commits, which this host had not seen confirmed, and its cluster may have taken back"));
    }
    if (stored_) page_limit_ = std::max(page_limit_, stored_->root().page_limit);
    if (!stored_ || root_is_old_) page_limit_ = std::max(page_limit_, loose().page_limit());
    page_limit_ = std::min<uint64_t>(page_limit_, plausible_page_limit());
  }

 private:
  enum class LogState { unused, damaged, seems_whole };

  struct Change {
    uint64_t file_offset;
    LogPosition position;
  };

  // Numbers run ahead of the pages that exist, where some were reserved or cut off. By how much, only the root and
  // the count of pages can say.
  uint64_t plausible_page_limit() {
    uint64_t known = stored_ ? stored_->root().page_limit : 0;
    const uint64_t stale_before = stale_reads_;
    unrecorded(
        "the limit then rests on the root and the file's size",
        [&] { known = std::max<uint64_t>(known, tree::page_count(reader())); }, Errc::corrupt);
    stale_reads_ = stale_before;
    return known + 4 * (main_.status().size / page_bytes_ + logged_.size()) + unwritten_pages_max;
  }

  const LooseBlocks& loose() {
    if (loose_) return *loose_;
    return loose_.emplace(main_, page_bytes_,
                          header_ ? std::optional(header_->identity.database_id) : std::nullopt);
  }

  LogState read_log() {
    const InUseMark mark = header_ ? header_->in_use : InUseMark{};
    log_ = File::open(log_path(main_.path(), mark.log_suffix), platform::Access::read);
    if (log_ && may_be_forged(*log_, main_, mark.log_owner)) {
      doubts_.push_back(
          concat("the log was left out, since its owner could have forged it; ", to_trust_a_log));
      log_.reset();
    }
    if (const LogState state = log_ ? follow_log(*log_) : LogState::unused; state != LogState::unused)
      return state;
    named_root_.reset();  // it may be hours old, and its blocks reused
    doubts_.emplace_back(
        header_
            ? "the log is missing or unreadable, so the latest commits are lost, and some may be there in "
              "part"
            : "the header is damaged and the database has no log; unless it was closed cleanly, its latest "
              "commits are lost");
    return LogState::unused;
  }

  // It is unused if it holds nothing for this file.
  LogState follow_log(const File& log) {
    std::optional<LogSurvey> survey;
    if (header_) {
      unrecorded("a salvage reports what it could not read",
                 [&] { survey = survey_own_log(*header_, main_.path(), log); });
    } else {
      unrecorded("a salvage reports what it could not read", [&] {
        survey.emplace(log, find_segment_bytes(log, page_bytes_), loose().database_id(), no_position,
                       LogSurvey::IfForeign::pass_over);
      });
    }
    if (!survey || survey->headers.empty()) return LogState::unused;
    sources_ = {&log, &main_};

    LogScanner scanner(log, *survey);
    Witness witness;
    unrecorded("a salvage reports what it could not read", [&] { witness = NoteFile::read(main_, log); });
    const bool whole = succeeds([&] {
      scanner.follow(std::bind_front(&RootedPages::index_record, this));
      if (scanner.ends_unread() || scanner.ends_in_damage() || scanner.ends_in_rot())
        fail(Errc::corrupt, log.path(), "is damaged");
      if (!header_) {
        if (!scanner.ends_with_file() && witness.durable <= scanner.end()) return;
        fail(Errc::corrupt, log.path(), "is cut short");
      }
      Replay replay{
          .end = scanner.end(), .proven = scanner.proven(), .ends_with_file = scanner.ends_with_file()};
      for (const SegmentHeader* followed : scanner.followed()) replay.followed.push_back(*followed);
      check_log_is_whole(*header_, main_.path(), log, witness, replay);
    });
    // Only by the header's note, or by "-note", does a log show that it has lost its end. A sound header is trusted as
    // a recovery trusts it, even if the session crashed before its first note.
    const bool has_note = header_ && !header_->note_is_damaged && !scanner.ends_with_file();
    if (!whole) {
      named_root_.reset();  // the part that is lost may name later ones
      doubts_.push_back(concat("the log is damaged or cut short at position ", scanner.end(),
                               ", so later commits are lost, and some may be there in part"));
    } else if (!has_note && witness.durable != scanner.end()) {
      doubts_.emplace_back(
          "the header is damaged or out of date, so nothing shows that the log is whole; the latest commits "
          "may be lost");
    }
    log_start_ = survey->horizon;
    log_end_ = scanner.end();
    return whole ? LogState::seems_whole : LogState::damaged;
  }

  void index_record(const StoredRecord& stored) {
    const RecordHeader& header = stored.header;
    const ByteSpan record = stored.bytes;
    if (const std::optional<NodeTrailer> trailer = trailer_of(record)) {
      node_ = trailer->node.settings;
      unconfirmed_ = header.commit - std::min(header.commit, trailer->confirmed);
    }
    if (header.kind == RecordKind::reset) {
      const RootRef root = load<RootReset>(&record[sizeof header]).root;
      if (named_root_ ? root.serial > named_root_->serial : !header_) named_root_ = root;
    }
    if (header.kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      if (entry.page() >= limits::pages_max) return;
      page_limit_ = std::max(page_limit_, entry.page() + 1);
      std::vector<Change>& changes = logged_[entry.page()];
      if (entry.whole()) changes.clear();
      changes.push_back({stored.file_offset + offset, header.position + offset});
    });
  }

  LogState read_old_log(legacy::Header old) {
    if (!old.is_sound) old.database_id = loose().database_id().value_or(0);
    const legacy::Recovery& recovery = old_recovery_.emplace(main_, old);
    for (const legacy::Recovery::Doubt& doubt : recovery.doubts()) doubts_.push_back(doubt.cause);
    if (!recovery.log_seems_whole()) named_root_.reset();  // the part that is lost may name later ones
    const legacy::Log* log = recovery.followed_log();
    if (log == nullptr) return LogState::unused;
    sources_ = {&log->file(), &main_};
    page_limit_ = log->page_limit();
    log_start_ = log->start();
    log_end_ = log->end();
    for (const auto& [id, positions] : log->changes()) logged_[id] = {{.position = positions.back()}};
    if (!recovery.log_seems_whole()) return LogState::damaged;
    if (log->newest_root().serial > named_root_.value_or(RootRef{}).serial) named_root_ = log->newest_root();
    return LogState::seems_whole;
  }

  bool has_root_from(LogPosition position) {
    return !loose().roots().empty() && use_root(loose().roots().front()) &&
           stored_.value().root().target >= position;
  }

  // A session's log begins with the generation after that root's. Earlier roots may be of the same generation.
  bool began_the_log(const Root& root) const {
    return log_start_ == start_of(generation_of(root.target) + 1);
  }

  bool use_root_that_the_log_began_with() {
    const auto found = std::ranges::find_if(loose().roots(), [&](const RootRef& root) {
      return use_root(root) && stored_.value().root().target < log_start_;
    });
    return found != loose().roots().end() && began_the_log(stored_.value().root());
  }

  // Whether there are signs of checkpoints after the root in use whose commits the log does not have either. A
  // checkpoint that was never finished leaves later pages too, so those count only where nothing else can tell.
  bool is_behind_the_log(uint64_t serial) {
    const Root& root = stored_.value().root();  // its horizon has been raised to the header's floor
    const bool is_newest = serial == loose().roots().front().serial;
    if (header_ && serial < header_->winner().root.serial) return true;
    if (log_start_ == no_position) return !is_newest || (!header_ && loose().newest_stamp() >= root.target);
    return root.horizon < log_start_ && (header_ || !began_the_log(root));
  }

  // A root that was never ordered holds only commits that were durable, but its blocks may have been reused. With no
  // header, the log's word counts unless the file has gone on without it.
  //
  // A checkpoint whose root is lost need leave no other sign. So a root that nothing names always comes with a doubt.
  void choose_root(LogState log) {
    const bool goes_by_the_log = !header_ && log == LogState::seems_whole && !has_root_from(log_end_);
    if (!header_ && !goes_by_the_log) named_root_.reset();
    if (named_root_ && use_root(*named_root_)) return;
    if (!goes_by_the_log || named_root_ || !use_root_that_the_log_began_with()) use_newest_root();
    if (doubts_.empty())
      doubts_.emplace_back("the header is damaged, so nothing shows that the newest root was found");
  }

  void use_newest_root() {
    const auto found =
        std::ranges::find_if(loose().roots(), [&](const RootRef& root) { return use_root(root); });
    if (found == loose().roots().end())
      return void(doubts_.emplace_back("the root is damaged, so rows may be out of date or missing"));
    const Root& root = stored_.value().root();
    root_is_old_ = named_root_ || root.horizon < log_start_;
    lacks_checkpoints_ = is_behind_the_log(found->serial);
    if (named_root_ || (doubts_.empty() && root_is_old_)) {
      doubts_.emplace_back(
          "the newest root is damaged, or the main file is older than its log, so rows may be out of date or "
          "missing");
    }
  }

  // The size of a group follows from that of a segment. With no header it is the one that finds the most pages.
  bool use_root(const RootRef& root) {
    if (header_) return use_root(root, header_->identity.segment_bytes);
    std::pair<uint32_t, uint32_t> best;
    std::vector<char> page(page_bytes_);
    for (uint32_t pages = segment_pages_min; pages <= 8 * group_pages_max; pages *= 2) {
      if (!use_root(root, pages * page_bytes_)) continue;
      uint32_t sound = 0;
      for (PageId id = first_user_page; id < trial_pages; ++id)
        sound += read_stored(id, page) && is_sound(page, id);
      best = std::max(best, {sound, pages * page_bytes_});
    }
    if (best.first == 0) stored_.reset();
    return best.first != 0 && use_root(root, best.second);
  }

  bool use_root(const RootRef& root, uint32_t segment_bytes) {
    stored_.emplace(main_, main_reader_, grid_.emplace(page_bytes_, segment_bytes),
                    header_ ? header_->floor() : no_position);
    bool usable = false;
    unrecorded(
        "the caller tries another root", [&] { usable = stored_->use(root); }, Errc::io);
    if (!usable) stored_.reset();
    return usable;
  }

  // Nullopt if neither copy is sound.
  std::optional<Line> line_of(PageId id) const {
    MapReader map(main_, grid_.value());
    Line line;
    bool sound = false;
    unrecorded(
        "the caller counts the page as damaged",
        [&] { sound = map.read(map.locate(stored_.value().root().map, grid_.value().group_of(id)), line); },
        Errc::io);
    return sound ? std::optional(line) : std::nullopt;
  }

  // False if the root, the map or a bundle does not say what the page is. Its image may still be damaged. A block that
  // cannot be read counts as one of zeros.
  bool read_stored(PageId id, MutableBytes page, LogPosition at = last_position) {
    if (!stored_) return false;
    const bool is_known = read_from_line(id, page, at);
    if (is_known && is_sound(page, id)) return true;
    std::vector<char> mirrored(page.size());
    StoredPages::Found found = StoredPages::Found::damage;
    unrecorded(
        "an unreadable mirror counts as damaged", [&] { found = stored_->read_mirror(id, at, mirrored); },
        Errc::io);
    if (found == StoredPages::Found::damage || !is_sound(mirrored, id)) return is_known;
    std::ranges::copy(mirrored, page.begin());
    return true;
  }

  // The same, with no resort to a mirror.
  bool read_from_line(PageId id, MutableBytes page, LogPosition at) {
    StoredPages::Found found = StoredPages::Found::damage;
    if (!caught([&] { found = stored_.value().read(id, at, false, page); }, Errc::io))
      return found != StoredPages::Found::damage;
    std::ranges::fill(page, 0);
    const std::optional<Line> line = line_of(id);
    bool may_be_in_delta_buffer = true;
    unrecorded(
        "the page then counts as unknown",
        [&] { may_be_in_delta_buffer = stored_.value().may_be_in_delta_buffer(id); }, Errc::io);
    return line && !may_be_in_delta_buffer && std::ranges::none_of(line->bundles, [&](const Part& bundle) {
             return bundle.has(grid_.value().index_of(id));
           });
  }

  // A checkpoint that finds both copies of a line damaged says so in the next, which lacks the parts.
  bool line_was_lost(PageId id) const {
    const std::optional<Line> line = line_of(id);
    return !line || line->lost != 0;
  }

  Versions logged_versions(PageId id, LogPosition floor) {
    if (old_recovery_) return old_recovery_->followed_log()->versions_of(id, floor).value_or(Versions());
    Versions versions;
    for (const auto& [offset, position] : logged_[id]) {
      if (position < floor) continue;
      EntryHeader entry{};
      log_.value().read(offset, mutable_bytes_of(entry));
      std::string delta(std::min<size_t>(entry.delta_bytes, delta_bytes_max(page_bytes_)), '\0');
      log_.value().read(offset + entry.delta_offset(), delta);
      const VersionHeader::Kind kind = entry.whole() ? VersionHeader::whole : VersionHeader::delta;
      versions.push_back({{kind, position, entry.page_checksum}, std::move(delta)});
    }
    return versions;
  }

  // False, with the page as it was, unless the log has changes from `floor` on and they give an intact page.
  bool apply_changes(PageId id, LogPosition floor, MutableBytes page) {
    const auto found = logged_.find(id);
    if (found == logged_.end() || found->second.back().position < floor) return false;
    std::vector<char> result(page.begin(), page.end());
    const Versions versions = logged_versions(id, floor);
    for (const Version& version : versions) apply_version(version.header, version.delta, id, result);
    if (versions.empty() || !is_intact(result, id)) return false;
    std::ranges::copy(result, page.begin());
    if (lacks_checkpoints_ || (stored_ && log_end_ < stored_->root().horizon)) ++stale_reads_;
    return true;
  }

  // The time as of which all groups can be read. A sweep that was under way has taken some further.
  LogPosition common_time() const { return std::max(stored_.value().root().horizon, log_end_); }

  // For a page with changes from after that. Only the log's checksum proves which version came before them.
  void take_back(PageId id, MutableBytes page) {
    const LogPosition horizon = stored_.value().root().horizon;
    std::vector<char> older(page.size());
    const bool has_older =
        read_stored(id, older, horizon) && is_intact(older, id) && header_of(older).stamp < horizon;
    const bool proven = apply_changes(id, horizon, older);
    const bool changed = logged_.contains(id) && logged_[id].back().position >= horizon;
    if (proven || (has_older && !changed)) std::ranges::copy(older, page.begin());
    if (!proven) ++stale_reads_;
  }

  // An old root knows nothing of what was written after it, and its blocks may have been reused.
  bool take_newer_copy(PageId id, bool has_page, MutableBytes page) {
    std::vector<char> copy(page.size());
    if (!loose().read_page(id, copy) || (has_page && header_of(copy).stamp <= header_of(page).stamp))
      return false;
    std::ranges::copy(copy, page.begin());
    if (!apply_changes(id, header_of(page).stamp + 1, page)) ++stale_reads_;
    return true;
  }

  bool build(PageId id, MutableBytes page) override {
    const LogPosition floor = stored_ ? stored_->floor_of(id) : no_position;
    const bool mapped = read_stored(id, page);
    if (mapped && floor > common_time() && is_sound(page, id) && header_of(page).stamp >= common_time()) {
      take_back(id, page);
      return true;
    }
    if (mapped && apply_changes(id, floor, page)) return true;
    if (root_is_old_ && take_newer_copy(id, mapped && is_sound(page, id), page)) return true;
    if (mapped && is_sound(page, id)) {
      if (logged_.contains(id) && logged_[id].back().position >= floor) ++stale_reads_;
      return true;
    }
    // The log's checksum proves a page that it has changed, whatever that was built on. Otherwise a loose copy
    // stands in only for a lost map: where the map is sound, any other copy is known to be out of date.
    const bool known_damaged = mapped && !line_was_lost(id);
    if (known_damaged && !logged_.contains(id)) return false;
    const bool has_copy = loose().read_page(id, page);
    if (!has_copy) std::ranges::fill(page, 0);  // which is how a new file's root page begins
    if (apply_changes(id, has_copy ? header_of(page).stamp + 1 : no_position, page)) return true;
    if (known_damaged || !has_copy) return false;
    ++stale_reads_;
    return true;
  }

  void prefetch(PageId first, uint32_t count) override {
    if (stored_) unrecorded("the read that follows meets it again", [&] { stored_->prefetch(first, count); });
  }

  uint32_t page_bytes_;
  std::optional<FileHeader> header_;
  NodeSettings node_;
  uint64_t unconfirmed_ = 0;           // commits at the end of a node's log
  std::optional<RootRef> named_root_;  // the newest, if the header and the log can be trusted to name that
  bool root_is_old_ = false;           // the one in use is not the newest
  MainMapping mapping_;
  MainReader main_reader_{main_, mapping_, page_bytes_};
  std::optional<Grid> grid_;
  std::optional<StoredPages> stored_;
  std::optional<LooseBlocks> loose_;
  std::optional<File> log_;
  std::optional<legacy::Recovery> old_recovery_;  // which has the log instead, in format 2
  LogPosition log_start_{};
  LogPosition log_end_{};
  std::unordered_map<PageId, std::vector<Change>> logged_;  // from the last whole one on
};

std::unique_ptr<RawPages> open_old(const File& main, const legacy::Header& header) {
  if (header.format == 1) return std::make_unique<Format1Pages>(main, header);
  return std::make_unique<RootedPages>(main, header);
}

bool has_log_of(uint32_t format, const File& main, uint32_t page_bytes) {
  if (format == format_version) return File::open(log_path(main.path()), platform::Access::read).has_value();
  const std::optional<legacy::Log> log = legacy::Log::open(main, {format, page_bytes});
  return log && log->has_own_segments();
}

std::unique_ptr<RawPages> open_without_header(uint32_t format, const File& main, uint32_t page_bytes) {
  if (format == format_version) return std::make_unique<RootedPages>(main, page_bytes, std::nullopt);
  return open_old(main, {format, page_bytes});
}

}  // namespace

// A bad sector is one more damaged page.
RawPages::RawPages(const File& main, uint32_t page_bytes)
    : main_(main),
      reader_(
          page_bytes, main.path(),
          [this](PageId id, MutableBytes page) {
            bool built = false;
            unrecorded(
                "it is reported as damage below", [&] { built = build(id, page); }, Errc::io);
            if (!built) fail(Errc::corrupt, main_.path(), "page ", id, " is damaged or missing");
          },
          std::bind_front(&RawPages::prefetch, this)) {}

std::unique_ptr<RawPages> RawPages::open(const File& main, const OnProgress& on_progress) {
  std::optional<legacy::Header> old;
  if (succeeds([&] { old = legacy::read_header(main); }) && old.value().finished)
    return open_old(main, old.value());
  std::optional<FileHeader> header;
  const std::optional<Error> refusal =
      caught([&] { header = read_file_header(main); }, Errc::incompatible, Errc::corrupt, Errc::io);
  // A later release's file is not damaged, and its blocks may mean something else.
  if (refusal && refusal->code() == Errc::incompatible && has_sound_identity(main) &&
      old_format_of(main) == 0)
    throw Error(*refusal);
  if (header) return std::make_unique<RootedPages>(main, header->identity.page_bytes, header);

  if (const std::optional<uint32_t> bytes = legacy::format1::find_page_bytes(main))
    return open_without_header(1, main, *bytes);
  if (const std::optional<uint32_t> bytes = find_page_bytes(main, on_progress)) {
    const bool is_old = !has_log_of(format_version, main, *bytes) && has_log_of(2, main, *bytes);
    return open_without_header(is_old ? 2 : format_version, main, *bytes);
  }
  // Until its first checkpoint, a database has its pages only in the log. A page passes its checksum only at its own size.
  for (uint32_t format = format_version; format != 0; --format) {
    for (uint32_t bytes = page_bytes_min; bytes <= page_bytes_max && has_log_of(format, main, bytes);
         bytes *= 2) {
      std::unique_ptr<RawPages> pages = open_without_header(format, main, bytes);
      for (PageId id = tree::root_page; id < std::min(pages->page_limit(), trial_pages); ++id) {
        if (!caught([&] { pages->reader().read(id); }, Errc::corrupt)) return pages;
      }
    }
  }
  if (refusal && refusal->code() == Errc::io) throw Error(*refusal);
  fail(Errc::incompatible, main.path(), "holds no page of a Wharf database; check the path");
}

}  // namespace wharf::ops
