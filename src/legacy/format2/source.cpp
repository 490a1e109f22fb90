#include "legacy/format2/source.h"

#include <mutex>

#include "store/image.h"

namespace wharf::legacy::format2 {

Source::Source(const platform::File& main, const Header& header)
    : legacy::Source(main, header),
      log_(recovery_.followed_log()),
      root_(header.root),
      reader_(main, mapping_, header.page_bytes),
      stored_(main, reader_, {header.page_bytes, header.segment_bytes}, header.floor) {
  recovery_.refuse_doubts();
  const auto refuse = [&](const char* how) {
    fail(Errc::incompatible, main.path(), "is ", how, " than its log ", log_->file().path(),
         ", so one of them is damaged, cut short or a copy from another time; ", put_back_or_salvage);
  };
  if (log_ != nullptr && log_->newest_root().serial > root_.serial) {
    root_ = log_->newest_root();
    if (!stored_.use(root_)) refuse("older");
  }
  if (!stored_.use(root_)) fail_root_damaged(main.path());
  if (log_ != nullptr && stored_.root().target > log_->end()) refuse("newer");
  if (log_ != nullptr && stored_.root().horizon < log_->horizon()) refuse("older");
}

bool Source::try_read(PageId id, bool quickly, MutableBytes page) const {
  const std::optional<Versions> changes =
      log_ != nullptr ? log_->versions_of(id, stored_.floor_of(id)) : Versions();
  if (!changes) return false;
  if (need_older(*changes, {}) &&
      stored_.read(id, last_position, quickly, page) == StoredPages::Found::damage)
    return false;
  for (const Version& version : *changes) apply_version(version.header, version.delta, id, page);
  return is_sound(page, id);
}

// A quick read that fails proves nothing.
void Source::read(PageId id, MutableBytes page) const {
  platform::expect_faults();
  const std::lock_guard lock(mutex_);
  bool is_read = false;
  unrecorded(
      "a careful read follows", [&] { is_read = try_read(id, true, page); }, Errc::io);
  if (!is_read && !try_read(id, false, page)) fail_page_damaged(id);
}

void Source::prefetch(PageId first, uint32_t count) const {
  platform::expect_faults();
  const std::lock_guard lock(mutex_);
  stored_.prefetch(first, count);
}

}  // namespace wharf::legacy::format2
