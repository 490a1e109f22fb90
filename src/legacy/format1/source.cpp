#include "legacy/format1/source.h"

#include "base/fail.h"
#include "base/page_image.h"
#include "wharf/limits.h"

namespace wharf::legacy::format1 {
namespace {

using platform::File;

constexpr uint64_t unwritten_pages_max = 1 << 14;
constexpr uint64_t samples = 1024;

}  // namespace

Source::Source(const File& main, const Header& header)
    : legacy::Source(main, header),
      main_(main),
      log_(recovery_.followed_log()),
      page_bytes_(header.page_bytes),
      page_limit_(std::min(main.status().size / page_bytes_, limits::pages_max)) {
  if (!header.needs_log) stamps_below_ = header.floor;
  if (log_ == nullptr) return;
  // Numbers may run ahead of the pages that exist, where some were reserved or cut off, but not without end.
  page_limit_ = std::clamp<uint64_t>(log_->page_limit(), page_limit_,
                                     4 * (page_limit_ + log_->changes().size()) + unwritten_pages_max);
  if (!header.is_sound) return;
  stamps_below_ = log_->end();
  check_same_time(*log_);
}

void Source::check_same_time(const Log& log) {
  std::vector<char> page(page_bytes_);
  if (caught([&] { read_base(checkpoint_page, page, IfUnreadable::fail); }, Errc::io))
    recovery_.note_bad_block(main_);
  if (!is_intact(page, checkpoint_page)) {
    recovery_.add_doubt({Errc::corrupt, "page 1 is damaged, so the main file may be older than its log",
                         "salvage the database or restore a backup"});
  } else if (log.horizon() > recovery_.header().floor &&
             load<LogPosition>(&page[sizeof(PageHeader)]) < log.horizon()) {
    recovery_.add_doubt({Errc::incompatible,
                         "the main file is older than its log, so rows may be out of date or missing",
                         put_back_or_salvage});
  }
}

void Source::read_base(PageId id, MutableBytes page, IfUnreadable if_unreadable) const {
  if (log_ != nullptr && log_->read_carried(id, page)) return;
  if (if_unreadable == IfUnreadable::pass_over)
    return void(read_around_bad_blocks(main_, uint64_t{id} * page_bytes_, page));
  std::ranges::fill(page.subspan(main_.read(uint64_t{id} * page_bytes_, page)), '\0');
}

Source::Found Source::try_read(PageId id, MutableBytes page) const {
  return find(id, page, IfUnreadable::pass_over);
}

Source::Found Source::find(PageId id, MutableBytes page, IfUnreadable if_unreadable) const {
  read_base(id, page, if_unreadable);
  const std::optional<Versions> changes =
      log_ != nullptr ? log_->versions_of(id, log_->horizon()) : Versions();
  // A delta holds the new bytes themselves, so it mends a page that a checkpoint had half written.
  for (const Version& version : changes.value_or(Versions()))
    apply_version(version.header, version.delta, id, page);
  if (changes && is_intact(page, id))
    return header_of(page).stamp < stamps_below_ ? Found::sound : Found::too_new;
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
  if (found != Found::sound) fail_page_damaged(id);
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

}  // namespace wharf::legacy::format1
