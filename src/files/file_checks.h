// Makes sure that a later open would find a commit, and that nobody could read it who cannot read the main file.
//
// Each flush looks at the files' names and rights once, for all its commits, before any is confirmed. If it finds something
// wrong, it says so in the shared state, and from then on each commit looks for itself and so gets an error of its own.
#pragma once

#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

// For whoever has read up to a durable position, and is about to vouch for what it saw. Errc::incompatible if a later open may lack
// some of those commits. It makes no system call while every flush up to there has found the files sound.
void check_files_hold(const Region& region, const FileSet& files, LogPosition position);

// Thread-safe.
class FileChecks {
 public:
  FileChecks(const Region& region, const FileSet& files);

  void before_ordering(
      bool has_rows);  // it makes no system call for a commit that has to queue for its flush
  void in_flush(const std::optional<platform::FileStatus>& log) noexcept;
  void after_flush();

 private:
  bool is_busy();  // ask once for each commit that is alone
  uint64_t digest_of_rights(const FileSet::Statuses& statuses) const;
  void check_rights(const FileSet::Statuses& statuses, bool has_rows = true);

  const Region& region_;
  const FileSet& files_;
  const bool came_as_guest_;  // who does not own the log
  Counter streak_{};          // of lone commits that came just after a flush
  Counter rights_seen_{};     // their digest, when the log was last found to follow the main file
};

}  // namespace wharf
