// Notices that another file's bytes have been written over the main file of a live session, as `cp backup db` does.
//
// The name and the inode stay, so only the contents show it. The file is still the session's own if its header has the
// session's id and tag, and it holds the newest root. Otherwise no later open would follow the session's log, so no commit may
// be confirmed, and a checkpoint would ruin the file that was put there.
//
// A copy that was taken during a checkpoint step can have that root, and lack blocks that were written behind the copier. But its header
// is older still. So each checkpoint step ends by writing a rising *tally* in the header, and the file must have that too.
// A copier may also read the header last. So each checkpoint step leaves a *sample* of what its lowest write replaced, and the file must
// not have that. A copy that has this write and lacks another still passes.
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
// Errc::incompatible if anyone has noticed. It makes no system call.
void refuse_if_overwritten(const Region& region);

// For a checkpoint step, before it checks the fence. Later holders then draw higher ones.
uint64_t draw_tally(const Region& region);

// The start of a block, before a checkpoint step changed it.
struct Replaced {
  uint32_t block = 0;
  std::array<char, 256> bytes{};
};
// For a checkpoint step, after its sync. The root must reach that block.
void leave_sample(const Region& region, const RootRef& root, const Replaced& sample);

inline void check_not_overwritten(const Region& region, const FileSet& files) {
  notice_overwriting(region, files);
  refuse_if_overwritten(region);
}

}  // namespace wharf
