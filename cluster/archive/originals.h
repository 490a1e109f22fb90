// A copy that archives after its original's archiver has stopped leaves the same objects as a database that has taken the other's
// place. Only the files tell them apart. So the copy's archiver looks at the paths that archived here before its own, and
// notes each database that is still there and has not forgotten this archive. Nothing takes the place of such a one's history.
#pragma once

#include "archive/catalog.h"
#include "handle/handle.h"

namespace wharf::archive {

// 0 if it has no header that this user can read.
uint64_t id_of_database_at(const platform::Path& path);

// Whether the relay at that path is known to have a key that this database's lacks.
using HasAnotherKey = std::function<bool(const std::string& path)>;

// For one thread at a time.
class Originals {
 public:
  Originals(Store& store, const Handle& handle, HasAnotherKey has_another_key)
      : store_(store), handle_(handle), has_another_key_(std::move(has_another_key)) {}

  // Call it before writing the commits that the tap has. `last` is the archive's last commit of this database.
  void note(replica::Tap& tap, const Moment& last, uint64_t serial);
  void forget() { earlier_.reset(); }  // the place may have been emptied

 private:
  void arrive(uint64_t serial);
  std::optional<OriginalName> look_at(const std::string& path, replica::Tap& tap) const;

  Store& store_;
  const Handle& handle_;
  HasAnotherKey has_another_key_;
  const platform::File& own_ = handle_.files().main();
  std::optional<std::vector<std::string>> earlier_;  // the paths
  std::vector<OriginalName> noted_;                  // of those, and of this database
};

}  // namespace wharf::archive
