// Files that have no name, and can still be opened afresh, by the links in /proc.
#pragma once

#include <map>

#include "platform/linux/sockets.h"

namespace wharf::platform {

struct HiddenFiles {
  bool has(std::string_view name) const { return files.contains(name); }
  // A new description, as from open(). Sets errno if it returns -1.
  int open(std::string_view name, int flags) const;

  Description proc{Description::InChild::open};  // a chroot may leave no other way there
  // In place of a door with a name: newcomers send to the first, and members answer the second. Null without sockets.
  std::array<Socket, 2> door;
  bool were_deleted = false;  // and not hidden on purpose, so they must take no commit
  std::map<std::string, Description, std::less<>> files;
};

}  // namespace wharf::platform
