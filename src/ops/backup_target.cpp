#include "ops/backup_target.h"

#include <algorithm>

#include "base/fail.h"
#include "ops/backup_format.h"

namespace wharf::ops {
namespace {

using platform::File;
using platform::Path;

std::optional<BackupHeader> header_of_backup(const File& file) {
  BackupHeader header{};
  file.read(0, mutable_bytes_of(header));
  return header.magic == backup_magic ? std::optional(header) : std::nullopt;
}

bool was_finished(const File& backup) {
  BackupFrame last{.kind = BackupFrame::stored};
  backup.read(backup.status().size - sizeof last, mutable_bytes_of(last));
  return last.kind == BackupFrame::end && last.count == 0;
}

// Whether the other backups in its directory lead from a full one up to `since`. Symbolic links do not open.
bool others_reach(const Path& path, uint64_t database_id, Position since) {
  std::vector<BackupHeader> others;
  for (const Path& other : platform::neighbours_of(path)) {
    if (other == path) continue;
    succeeds([&] {
      const std::optional<File> file = File::open(other, platform::Access::read);
      const std::optional<BackupHeader> header = file ? header_of_backup(*file) : std::nullopt;
      if (header && header->database_id == database_id && was_finished(*file)) others.push_back(*header);
    });
  }
  std::ranges::sort(others, {}, &BackupHeader::since);
  Position reach = 0;
  for (const BackupHeader& other : others) {
    if (other.since <= reach) reach = std::max(reach, other.next_since);
  }
  return reach >= since;
}

}  // namespace

// An increment knows only where it starts, and not which backups lead there. So an earlier backup of the same
// database is taken for one of them, unless others are seen to do without it.
void check_replaceable(const Path& path, uint64_t database_id, Position since) {
  const std::optional<File> file = File::open(path, platform::Access::read);
  if (!file || (file->status().size == 0 && !file->locked_by_another(0, INT64_MAX))) return;
  const std::optional<BackupHeader> old = header_of_backup(*file);
  if (!old) {
    fail(Errc::invalid_argument, path,
         "exists and is not a backup, so it was left untouched; back up to another name");
  }
  if (old->database_id == database_id && old->since < since && !others_reach(path, database_id, since)) {
    fail(Errc::invalid_argument, path,
         "is a backup that this increment builds on, for all that its directory ",
         "shows, so it was left untouched; back up to another name, or take a full backup");
  }
}

}  // namespace wharf::ops
