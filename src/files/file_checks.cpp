#include "files/file_checks.h"

#include "base/hooks.h"
#include "files/fresh_copy.h"

namespace wharf {
namespace {

constexpr platform::FileTime tending_interval = 100 * platform::millisecond;
constexpr platform::Nanos pause_min = 100 * platform::microsecond;
constexpr uint64_t busy_streak = 64;  // commits in a row

}  // namespace

// A flush by one who cannot change the log's rights would find out too late, with the rows written. Root is no
// exception, since in a container it may have no power over another user's file.
FileChecks::FileChecks(const Region& region, const FileSet& files)
    : region_(region), files_(files), came_as_guest_(!files.side().owns_log()) {
  if (came_as_guest_) region_->marks.has_guest.store(1);
}

bool FileChecks::is_busy() {
  const uint64_t pause = platform::now() - region_->flush.traffic.ended_at.get();
  streak_.set(pause < pause_min ? streak_.get() + 1 : 0);
  return streak_.get() > busy_streak;
}

// A commit that is alone has time to look at the names, and is then refused outright. A handle that commits without a
// pause leaves that to its flushes, as commits with company do.
//
// The first commit of each period, in any process, looks at the rights too, so that after a quiet spell the log is narrowed
// before it gets rows. That commit also keeps the main file's time fresh, since commits do not write to it. Setting the time
// waits for anyone who is writing to the file, so no flush does it.
void FileChecks::before_ordering(bool has_rows) {
  const uint64_t period = platform::file_time_now() / tending_interval;
  const uint64_t last = region_->marks.tended_in.load();
  if (last != period || region_->marks.has_guest.load() != 0 || region_->marks.files_in_doubt.load() != 0) {
    const FileSet::Statuses statuses = files_.check_names();
    // A process can change its user, and root can give the log away.
    if (region_->marks.has_guest.load() == 0 && !files_.side().owns_log()) region_->marks.has_guest.store(1);
    check_rights(statuses, has_rows);
  } else if (region_->log.head.key() <= region_->flush.durable.load() && !is_busy()) {
    files_.check_names();
  }
  if (last != period && region_->marks.tended_in.compare_exchange(last, period)) {
    files_.main().touch(tending_interval);
    claim_changes(region_, files_);  // that, and the flushes' notes
  }
}

void FileChecks::in_flush(const std::optional<platform::FileStatus>& log) noexcept {
  MarkState& marks = region_->marks;
  if (!region_.errors().attempt("upkeep.files", [&] { check_rights(files_.check_names(log)); })) {
    reached("flush.doubts_files");
    marks.files_in_doubt.store(1);
  }
  if (marks.files_in_doubt.load() != 0 || marks.overwritten.load() != 0)
    marks.doubted_from.compare_exchange(no_position, region_->flush.durable.load() + 1);
}

void check_files_hold(const Region& region, const FileSet& files, LogPosition position) {
  const LogPosition doubted_from = region->marks.doubted_from.load();
  if (doubted_from == no_position || position < doubted_from) return;
  reached("read.doubts_files");
  refuse_if_overwritten(region);
  files.check_names();
}

// One who has become a guest since its open may have ordered a commit without a look at the rights.
void FileChecks::after_flush() {
  if (region_->marks.files_in_doubt.load() == 0) return;
  const FileSet::Statuses statuses = files_.check_names();
  if (!came_as_guest_) check_rights(statuses);
}

// A new access list may leave the mode as it was, so the lists are read too. The log's own rights count as well: the main file's
// may have been widened, followed and narrowed again since the last look.
uint64_t FileChecks::digest_of_rights(const FileSet::Statuses& statuses) const {
  const auto& [main, log] = statuses;
  const std::array parts = {main.rights, files_.main().hidden_rights_digest(main), log.rights,
                            files_.side().log().hidden_rights_digest(log)};
  return checksum(bytes_of(parts));
}

// Only rights that needed no change count as seen, or the same change would be missed the next time that it is due.
void FileChecks::check_rights(const FileSet::Statuses& statuses, bool has_rows) {
  const uint64_t rights = digest_of_rights(statuses);
  if (rights == rights_seen_.get() || !files_.side().require_fit(has_rows)) return;
  if (digest_of_rights(files_.check_names()) == rights) rights_seen_.set(rights);
}

}  // namespace wharf
