// Which files a backup may replace: one that is empty and held by nobody, or a backup that the new one can be
// restored without. Any other is Errc::invalid_argument.
#pragma once

#include "ops/backup/backup_format.h"

namespace wharf::ops {

class BackupTarget {
 public:
  // An increment's base gave out `since`. `is_after_base` says whether the backup that gave out another is known to be no older.
  BackupTarget(platform::Path path, uint64_t database_id, uint64_t since,
               std::function<bool(uint64_t)> is_after_base)
      : path_(std::move(path)),
        database_id_(database_id),
        since_(since),
        is_after_base_(std::move(is_after_base)) {}

  const platform::Path& path() const { return path_; }
  // Refuses what the headers already show, before hours of work.
  void check_early() const;
  // A PendingFile::Claim for the finished backup.
  std::optional<platform::File> claim(Meter& meter) const;

 private:
  bool may_build_on(const platform::File& file) const;
  [[noreturn]] void fail_builds_on() const;

  platform::Path path_;
  uint64_t database_id_;
  uint64_t since_;
  std::function<bool(uint64_t)> is_after_base_;
};

}  // namespace wharf::ops
