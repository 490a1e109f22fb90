// The names of files that we make for a user: backups, and restored or salvaged databases.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

// resolve_path, but Errc::invalid_argument if another user's symbolic link leads to a directory that is not that
// user's. The file may be given to that user, who could otherwise choose where.
Path resolve_output(const std::string& path);

// Like rename_file, but false if a file has that name.
[[nodiscard]] bool rename_to_free_name(const Path& from, const Path& to);

// Whether the file may be there only because its owner is one of several who can create files in its directory.
bool may_be_planted(const Path& path);

}  // namespace wharf::platform
