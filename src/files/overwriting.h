// Notices that another file's bytes have been written over the main file of a live session, as `cp backup db` does.
//
// The name and the inode stay. No commit may be confirmed then, since a later open would not follow the session's log, or would miss
// blocks that the commit was built on. And a checkpoint would ruin the file that was put there. There are two signs:
//
//  - Nearly every copier truncates the file first, which each handle's *tripwire* shows (platform/tripwire.h). A newcomer lays
//    its own, and then gets a look at that of the handle whose memory it takes (attach/handover.h). If there is none to be had, it
//    compares the page cache with the disk. It then builds only on blocks that it reads and verifies, since it takes no older hot page
//    (read/hot_pages.h), and each committer looks at its own tripwire before it leaves one.
//  - The contents. The session's own file has its id and tag in the header, and holds the newest root. A copy that was taken during a
//    checkpoint step can have that root, and lack blocks that were written behind the copier. But its header is older as a rule. So each
//    step ends by writing a rising *tally* in the header, and the file must have that too.
//
// Each flush looks just before any commit is confirmed. So does each writer of the main file, just before its write. Whoever
// notices says so in the shared state, for every handle and for the rest of the session. A writer that is paused between its look
// and its write can still harm the copy, since a write cannot be called back.
#pragma once

#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

// Looks at the file, as a rule by two reads from the page cache. Errc::io if its header cannot be read: the caller
// must then neither confirm nor write, but may look again.
void notice_overwriting(const Region& region, const FileSet& files);
// Looks only at this handle's tripwire, and returns whether that is tripped.
bool notice_truncation(const Region& region, const FileSet& files) noexcept;
// Errc::incompatible if anyone has noticed. It makes no system call.
void refuse_if_overwritten(const Region& region);

// As check_not_overwritten, for a joiner. If nothing is known of an older tripwire, it leaves only the file's start in the page cache.
void check_as_newcomer(const Region& region, const FileSet& files, platform::Tripwire::State older);

// For a checkpoint step, before it checks the fence. Later holders then draw higher ones.
uint64_t draw_tally(const Region& region);

inline void check_not_overwritten(const Region& region, const FileSet& files) {
  notice_overwriting(region, files);
  refuse_if_overwritten(region);
}

}  // namespace wharf
