// Makes sure that a later open would find a commit, and that nobody could read it who cannot read the main file.
//
// Each flush looks at the files' names and rights once, for all its commits, before any is confirmed. If it finds something
// wrong, it says so in the shared state, and from then on each commit looks for itself and so gets an error of its own.
#pragma once

#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

// Thread-safe.
class FileChecks {
 public:
  FileChecks(const Region& region, const FileSet& files);

  void before_ordering();  // it makes no system call for a commit that has to queue for its flush
  void in_flush() noexcept;
  void after_flush() const;

 private:
  void check_rights(const FileSet::Statuses& statuses);
  void tend();

  const Region& region_;
  const FileSet& files_;
  // When the log was last found private: the main file's rights, and a digest of the log's and of both access lists.
  Counter rights_seen_{}, rest_seen_{};
};

}  // namespace wharf
