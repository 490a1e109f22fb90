#include "legacy/format1/source.h"

#include "base/fail.h"
#include "base/page_image.h"
#include "files/side_files.h"
#include "log/bad_blocks.h"
#include "wharf/limits.h"

namespace wharf::format1 {
namespace {

using platform::Access;
using platform::File;

constexpr uint64_t unwritten_pages_max = 1 << 14;
constexpr uint64_t samples = 1024;
constexpr const char* put_back_or_salvage = "put back the right files, or salvage the database";

}  // namespace

Source::Source(const File& main, uint32_t page_bytes, const std::optional<Header>& header)
    : main_(main),
      page_bytes_(page_bytes),
      page_limit_(std::min(main.status().size / page_bytes, limits::pages_max)) {
  if (std::optional<File> file = File::open(main.path() + "-log", Access::read))
    log_.emplace(std::move(*file), page_bytes, header, IfUnreadable::pass_over);
  find_last_commit(header);
  if (log_ && log_->has_bad_blocks()) note_bad_block(log_->file());
}

// It comes first, since it may be the cause of the others.
void Source::note_bad_block(const File& file) {
  doubts_.insert(
      doubts_.begin(),
      {Errc::io, concat("the disk cannot read part of ", file.path(), ", so the latest commits may be lost"),
       "try again, or salvage the database"});
}

void Source::find_last_commit(const std::optional<Header>& header) {
  const Generation in_log = log_ ? log_->highest_generation() : 0;

  if (header && !header->needs_log) {
    stamps_below_ = header->floor;
    horizon_ = header->last_target;
    const Generation used = std::max({in_log, generation_of(horizon_), generation_of(header->log_reached)});
    floor_ = std::max(header->floor, start_of(used + 1));
    return;
  }

  if (log_ && may_be_forged(log_->file(), main_)) {
    doubts_.push_back(
        {Errc::read_only,
         concat("its log ", main_.path(), "-log was left out, since its owner could have forged it"),
         to_trust_a_log});
    return;
  }
  followed_ = log_ && log_->follow(header ? header->floor : no_position, header ? header->tag : 0);
  if (!followed_) {
    doubts_.push_back({Errc::incompatible,
                       header ? concat("it was not closed cleanly, and its log ", main_.path(),
                                       "-log is missing or is not the one that it was using, so the latest "
                                       "commits are lost, and some may be there in part")
                              : "the header is damaged and there is no log; unless the database was closed "
                                "cleanly, its latest commits are lost",
                       "put that log back, or salvage the database"});
    return;
  }
  // Numbers may run ahead of the pages that exist, where some were reserved or cut off, but not without end.
  page_limit_ = std::clamp<uint64_t>(log_->page_limit(), page_limit_,
                                     4 * (page_limit_ + log_->changed_pages()) + unwritten_pages_max);
  horizon_ = log_->end();
  floor_ = start_of(std::max(in_log, generation_of(horizon_)) + 1);
  if (header) stamps_below_ = horizon_;
  check_same_time(header.value_or(Header{}));
  if (!header) {
    doubts_.push_back({Errc::corrupt,
                       "the header is damaged, so nothing shows that the log is whole, or is this file's own",
                       put_back_or_salvage});
  }
}

void Source::check_same_time(const Header& header) {
  const Log& log = log_.value();
  std::vector<char> page(page_bytes_);
  if (caught([&] { read_base(checkpoint_page, page, IfUnreadable::fail); }, Errc::io)) note_bad_block(main_);
  const bool dated = is_intact(page, checkpoint_page) && header.needs_log;
  const Generation last = generation_of(log.end());
  // Where there is a tag, a segment had its whole length before its first record was written.
  const bool cut =
      header.tag != 0 && last <= generation_of(header.log_reached) && log.lacks_part_of_segment(last);

  if (log.is_damaged() || cut || header.log_reached > log.end() || shared_memory_saw_more(header) ||
      (dated && header_of(page).stamp > log.end())) {
    doubts_.push_back({Errc::corrupt,
                       concat("the log is damaged or cut short at position ", log.end(),
                              ", so later commits are lost, and some may be there in part"),
                       put_back_or_salvage});
  }
  if (log.has_foreign_segments())
    doubts_.push_back({Errc::incompatible, "part of the log is another database's", put_back_or_salvage});
  if (dated && log.horizon() > header.floor && load<LogPosition>(&page[sizeof(PageHeader)]) < log.horizon()) {
    doubts_.push_back({Errc::incompatible,
                       "the main file is older than its log, so rows may be out of date or missing",
                       put_back_or_salvage});
  }
  if (header.needs_log && !dated) {
    doubts_.push_back({Errc::corrupt, "page 1 is damaged, so the main file may be older than its log",
                       "salvage the database or restore a backup"});
  }
}

// "-shm" had the durable position, followed by a checksum that said of which log. Releases differ in where
// they put the two, and in whether that covers the tag.
bool Source::shared_memory_saw_more(const Header& header) {
  const std::optional<File> file = File::open(platform::sibling_path(main_.path(), "-shm"), Access::read);
  std::vector<char> bytes(4096);
  if (file && !read_around_bad_blocks(*file, 0, bytes).empty()) note_bad_block(*file);
  for (size_t at = 0; at < bytes.size(); at += 128) {
    for (const uint64_t seed : {header.database_id, header.database_id + header.tag}) {
      if (header.needs_log && load<uint64_t>(&bytes[at + 8]) == checksum(bytes_of(header.floor), seed) &&
          load<LogPosition>(&bytes[at]) > horizon_)
        return true;
    }
  }
  return false;
}

void Source::refuse_doubts() const {
  if (!doubts_.empty()) fail(doubts_[0].code, main_.path(), doubts_[0].cause, "; ", doubts_[0].remedy);
  if (followed_) refuse_log_closed_to_owner(log_.value().file(), main_);
}

void Source::read_base(PageId id, MutableBytes page, IfUnreadable if_unreadable) const {
  if (followed_ && log_.value().read_carried(id, page)) return;
  if (if_unreadable == IfUnreadable::pass_over)
    return void(read_around_bad_blocks(main_, uint64_t{id} * page_bytes_, page));
  std::ranges::fill(page.subspan(main_.read(uint64_t{id} * page_bytes_, page)), '\0');
}

Source::Found Source::try_read(PageId id, MutableBytes page) const {
  return find(id, page, IfUnreadable::pass_over);
}

Source::Found Source::find(PageId id, MutableBytes page, IfUnreadable if_unreadable) const {
  read_base(id, page, if_unreadable);
  if (followed_) log_.value().apply_changes(id, page);
  if (is_intact(page, id)) return header_of(page).stamp < stamps_below_ ? Found::sound : Found::too_new;
  read_base(id, page, if_unreadable);
  if (!is_intact(page, id)) return Found::damage;
  return header_of(page).stamp < stamps_below_ ? Found::stale : Found::too_new;
}

void Source::read(PageId id, MutableBytes page) const {
  const Found found = find(id, page, IfUnreadable::fail);
  if (found == Found::too_new) {
    fail(Errc::corrupt, main_.path(), "page ", id,
         " is newer than the rest: the database was copied while in ",
         "use. Copy a live database with `wharf backup`; `wharf salvage` rescues what it can from this one");
  }
  if (found != Found::sound) {
    fail(Errc::corrupt, main_.path(), "page ", id,
         " is damaged or missing; salvage the database or restore a backup");
  }
  store(page.data() + offsetof(PageHeader, older), uint32_t{0});
}

void Source::prefetch(PageId first, uint32_t count) const {
  main_.start_read(uint64_t{first} * page_bytes_, uint64_t{count} * page_bytes_);
}

PlainReader Source::reader() const {
  return {page_bytes_, main_.path(), std::bind_front(&Source::read, this),
          std::bind_front(&Source::prefetch, this)};
}

// A page passes its checksum only at its own size.
std::optional<uint32_t> find_page_bytes(const File& main) {
  for (uint64_t sample = 0; sample < samples; ++sample) {
    for (uint32_t size = page_bytes_min; size <= page_bytes_max; size *= 2) {
      const uint64_t id = 1 + sample * (1 + main.status().size / size / samples);
      std::vector<char> page(size);
      if (try_read(main, id * size, page) && is_intact(page, id)) return size;
    }
  }
  return std::nullopt;
}

}  // namespace wharf::format1
