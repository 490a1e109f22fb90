#include "files/file_checks.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr platform::FileTime tending_interval = 100 * platform::millisecond;

}  // namespace

// A flush by one who cannot change the log's rights would find out too late, with the rows written.
FileChecks::FileChecks(const Region& region, const FileSet& files) : region_(region), files_(files) {
  if (const uint32_t user = platform::own_user(); user != 0 && user != files_.side().log().status().owner)
    region_->marks.has_guest.store(1);
}

// A commit that is alone has time to look at the names, and is then refused outright.
void FileChecks::before_ordering() {
  if (region_->marks.has_guest.load() != 0 || region_->marks.files_in_doubt.load() != 0) {
    check_rights(files_.check_names());
  } else if (region_->log.head.key() <= region_->flush.durable.load()) {
    files_.check_names();
  }
  tend();
}

void FileChecks::in_flush() noexcept {
  if (region_.errors().attempt("upkeep.files", [&] { check_rights(files_.check_names()); })) return;
  reached("flush.doubts_files");
  region_->marks.files_in_doubt.store(1);
}

void FileChecks::after_flush() const {
  if (region_->marks.files_in_doubt.load() != 0) files_.check_names();
}

// The time of change would show a new access list too. But once that has been asked for, the kernel dates the file's next write
// exactly, so that a flush would have to store an inode for each write of a checkpoint. The log's own rights count as well: the
// main file's may have been widened, followed and narrowed again since the last look.
void FileChecks::check_rights(const FileSet::Statuses& statuses) {
  const auto& [main, log] = statuses;
  const std::array parts = {files_.main().access_list_digest(), files_.side().log().access_list_digest(),
                            log.rights};
  const uint64_t rest = checksum(bytes_of(parts), 0);
  if (main.rights != rights_seen_.get() ||
      (rest != rest_seen_.get() && !files_.side().log().is_private_like(files_.main())))
    files_.side().require_private();
  rights_seen_.set(main.rights);
  rest_seen_.set(rest);
}

// The first commit of each period, in any process, looks at the access lists, since two changes may share a time. Unless it
// succeeds the next does so too. It also keeps the main file's time fresh, since commits do not write to it. That waits for
// anyone who is writing to the file, so only one does it, and no flush does.
void FileChecks::tend() {
  const uint64_t period = platform::file_time_now() / tending_interval;
  const uint64_t last = region_->marks.tended_in.load();
  if (last == period) return;
  files_.side().require_private();
  if (region_->marks.tended_in.compare_exchange(last, period)) files_.main().touch(tending_interval);
}

}  // namespace wharf
