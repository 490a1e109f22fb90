// Which files a backup may replace: one that is empty and held by nobody, or a backup that the new one can be
// restored without. Any other is Errc::invalid_argument. So is an increment that does not fit the chain beside it.
#pragma once

#include <utility>
#include <vector>

#include "ops/backup_format.h"

namespace wharf::ops {

class BackupTarget {
 public:
  // Before the backup takes its snapshot.
  BackupTarget(platform::Path path, uint64_t database_id, Position since);

  const platform::Path& path() const { return path_; }
  // Refuses what the headers already show, before hours of work.
  void check_early() const;
  // A PendingFile::Claim for the finished backup at `made`.
  std::optional<platform::File> claim(const platform::Path& made, Meter& meter) const;

 private:
  bool may_build_on(const platform::File& file) const;
  [[noreturn]] void fail_builds_on() const;

  platform::Path path_;
  uint64_t database_id_;
  Position since_;
  // The backups that were beside an increment at its start, each with its header's checksum.
  std::vector<std::pair<platform::Path, uint64_t>> earlier_;
};

}  // namespace wharf::ops
