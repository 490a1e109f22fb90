// Keeps a SQLite program without our extension from writing to a main file. It refuses a file whose header is not its own,
// but it does not look at the header before it applies an old log, or once it has locked an empty file.
#pragma once

#include <list>

#include "platform/file.h"

namespace wharf {

// Holds SQLite's own locks on a file that is becoming a database. Errc::busy if SQLite is in a transaction on it.
class SqliteLockout {
 public:
  explicit SqliteLockout(const platform::File& main);
  SqliteLockout(const SqliteLockout&) = delete;
  SqliteLockout& operator=(const SqliteLockout&) = delete;
  ~SqliteLockout();

 private:
  const platform::File& main_;
};

// Renames a "-wal" or "-journal" that SQLite left from an earlier file called `name`, which `file` has or is about to
// take. It may hold that file's last commits.
void set_sqlite_logs_aside(const platform::File& file, const platform::Path& name);

// That also renames an empty file which someone has made, with rights of their choice, for a database of such a name. If `path` may
// have been lost so, this returns true, and makes it anew with no more rights than that file has, unless another process is first.
bool try_make_up_for_set_aside(const platform::Path& path);
// File::open with Access::create, after that.
std::optional<platform::File> open_or_create_main(const platform::Path& path);

// The empty files of that name that were set aside. Whatever gets the name next has no more rights than they.
struct SetAside {
  explicit SetAside(const platform::Path& path);

  bool is_any = false;
  std::list<platform::File> files;  // those that this user may read, and that are no stranger's
  std::vector<const platform::File*> models;
};

}  // namespace wharf
