// Files that say something about a database, in a directory such as /tmp or /var/tmp, where anybody may have made them.
//
// Such a file is believed only if its owner could have written or replaced the database. The kernel vouches for a file's owner,
// and for that user being in the file's group. So these two are judged against the rights of the database and of its folder.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

enum class Trust {
  absent,    // nothing has that name, as far as this user can see
  none,      // it is a stranger's
  doubtful,  // its owner is believed, but a stranger may be able to write it
  full       // which any file has if its directory is not sticky
};
// The database at `main` need not exist. The caller's own files are believed too.
// With Whose::neighbours, so are those of a user or group that was given the right to make files in its sticky folder.
enum class Whose { writers, neighbours };
Trust trust_in(const Path& found, const Path& main, Whose whose = Whose::writers);
bool is_in_sticky_directory(const Path& path);

// Gives `file` the rights of the database, less what its folder denies, and a group that shows this user's right to change the
// database. With Access::read, only the owner may write it.
void give_trusted_rights(const File& file, const File& main, Access for_others);

// Changes with the file's owner, group, mode or access list.
inline uint64_t digest_of_rights(const File& file) {
  const FileStatus status = file.status();
  return status.rights ^ file.hidden_rights_digest(status);
}

// Lets the database's readers connect to that socket, and nobody else.
void open_socket_to_readers(const Path& socket, const File& main);
// Gives `file` a mode, less the umask. If it cannot have the group, its access list names that.
void give_mode(const File& file, uint32_t mode, uint32_t group);

}  // namespace wharf::platform
