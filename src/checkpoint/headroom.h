// A closed database has no log, and the disk may fill before its next commit. So past the reserve the file has *headroom*: as
// much allocated space as the smallest log needs. A log that finds no room takes that space, and the last closer puts it back.
#pragma once

#include "files/file_header.h"
#include "files/file_set.h"
#include "shared/region.h"

namespace wharf {

// For a restored or upgraded file that is whole, and that nobody can open yet. It adds the headroom too, if the disk has room, and notes the length.
// Returns the size that the file has with all of both.
uint64_t allocate_first_reserve(const platform::File& file);
// For the first opener of a closed file: lets the log put off its reserve, if the file has its headroom (log/segments.h).
void count_on_headroom(const Region& region, const FileSet& files);

uint64_t headroom_bytes(const Region& region);
// Where the last closer allocates it. That harms nothing, however late it comes.
platform::ByteRange headroom_range(const Region& region, const FileSet& files);
// As much of it as fits. Returns whether that is all.
bool allocate_headroom(const platform::File& file, platform::ByteRange range);
void allocate_headroom_if_roomy(const platform::File& file, platform::ByteRange range);
// For the first opener of a closed file, where a full disk takes not even an empty log. It frees the end of the headroom, and
// returns that range, which is to be allocated again once the side files are there.
platform::ByteRange lend_headroom_for_names(const platform::File& file, const FileHeader& header);
// For a first opener that has removed a dead session's log, whose space may have been all the room for the next one.
void restore_headroom(const Region& region, const FileSet& files);
bool has_headroom(const Region& region, const FileSet& files);  // perhaps
// For one who is about to lend the headroom. If the reserve has moved up into it, the end of the reserve counts as headroom.
void complete_headroom(const Region& region, const FileSet& files);
// For one who has lent it, from a file that `had` so many bytes. Any other program could use up what the log has left.
void take_back_headroom(const Region& region, const FileSet& files, uint64_t had);

// For a session's first commit. A tight step gains no room by freeing blocks that a copy of the file shares. This gives the
// file its own, if that is quick and the disk has room to spare. It does not throw.
void unshare_blocks(const Region& region, const FileSet& files);

}  // namespace wharf
