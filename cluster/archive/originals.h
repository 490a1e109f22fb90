// A copy that archives after its original's archiver has stopped leaves the same objects as a database that has taken the other's
// place. Only the files tell them apart. So the copy's archiver looks at the paths that archived here before its own, and
// notes each database that is still there and has not forgotten this archive. Nothing takes the place of such a one's history.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// For the archiver of a lone database, and one thread at a time.
class Originals {
 public:
  Originals(Store& store, const platform::File& own) : store_(store), own_(own) {}

  // Call it before writing the commits that the tap has. `last` is the archive's last commit of this database.
  void note(replica::Tap& tap, const Moment& last, uint64_t serial);
  void forget() { earlier_.reset(); }  // the place may have been emptied

 private:
  void arrive(uint64_t serial);
  std::optional<OriginalName> look_at(const std::string& path, replica::Tap& tap) const;

  Store& store_;
  const platform::File& own_;
  std::optional<std::vector<std::string>> earlier_;  // the paths
  std::vector<OriginalName> noted_;                  // of those, and of this database
};

}  // namespace wharf::archive
