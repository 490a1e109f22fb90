// The names of files that we make for a user: backups, and restored or salvaged databases.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

// resolve_path, but Errc::invalid_argument if another user's symbolic link leads to a directory that is not that
// user's. The file may be given to that user, who could otherwise choose where.
Path resolve_output(const std::string& path);
// The same for a backup, whose rows may be given to that user. A link may also lead to a file of its owner's.
Path resolve_input(const std::string& path);
// The same for a database that a command works on. It refuses only a link to a place that may be closed to the
// link's owner, and only for root or if the link may be planted.
Path resolve_source(const std::string& path, Access access = Access::read);
void check_way_to_source(const std::string& path, const Path& found, Access access = Access::read);
// Whether `path` leads to `found` by a link that may be there only as may_be_planted says.
bool follows_planted_link(const std::string& path, const Path& found);

// A descriptor for reading a backup or for appending one, by the rules above. Output goes only to a descriptor that
// `path` names, to a device, or to a pipe of root's, this user's or the owner's of `database`.
int open_input_stream(const std::string& path);
int open_output_stream(const std::string& path, const File& database);

// Like sibling_path, with this user's id before the suffix. Nullopt for root, whom no file keeps from a name.
std::optional<Path> sibling_for_this_user(const Path& path, const std::string& suffix);
// Whether another user's file has that name, and this user may not read it.
bool is_anothers_and_closed(const Path& path);

// Like rename_file, but false if a file has that name.
[[nodiscard]] bool rename_to_free_name(const Path& from, const Path& to);

// Whether the file may be there only because its owner is one of several who can create files in its directory.
bool may_be_planted(const File& file);

}  // namespace wharf::platform
