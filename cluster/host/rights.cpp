#include "host/rights.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include "net/sockets.h"
#include "platform/linux/proc.h"

namespace wharf::cluster {

Readers readers_of(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) refuse_with_errno("look at " + path);
  const bool has_list = getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0 &&
                        (status.st_mode & (S_IRWXG | S_IRWXO)) != 0;
  return {(status.st_mode & (has_list ? 0 : DEFFILEMODE)) | S_IRUSR | S_IWUSR, status.st_gid, has_list};
}

void give_peers_rights(const std::string& path, const std::map<Name, Condition>& peers) {
  mode_t mode = 0;
  for (const auto& [name, peer] : peers) {
    if (peer.mode != 0) mode = peer.mode & (mode == 0 ? DEFFILEMODE : mode);
  }
  mode &= ~platform::number_in_proc("/proc/thread-self/status", "\nUmask:", 8).value_or(ACCESSPERMS);
  // A file system with no modes refuses.
  if (chmod(path.c_str(), mode | S_IRUSR | S_IWUSR) != 0 && errno != EPERM && errno != ENOTSUP)
    refuse_with_errno("set the mode of " + path);
}

}  // namespace wharf::cluster
