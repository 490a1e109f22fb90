// A change of the main file's rights that a process in a user namespace cannot see, since unmapped ids all look alike.
//
// Such a process closes a log of its own to all of those. It cannot change another user's, and so must not commit to that
// until some handle has followed the change. All that shows the change is the main file's times, and the next write
// sets those. So once the session has a guest, every handle looks before it writes, and counts what it finds.
#pragma once

#include "files/file_set.h"
#include "shared/deadline.h"
#include "shared/region.h"

namespace wharf {

void notice_hidden_rights(const Region& region, const FileSet& files);
// As SideFiles::require_private. If no change can be hidden from this process, it lets the others' commits go on.
void follow_hidden_rights(const Region& region, const FileSet& files);
// For a commit. Errc::read_only if no handle follows the last change within a few seconds.
void await_hidden_rights(const Region& region, const FileSet& files, const Deadline& deadline);

}  // namespace wharf
