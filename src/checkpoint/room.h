// Disk space for the main file.
//
// A checkpoint writes before it frees, and the log cannot be reset without one. So on a full disk it must
// still have room, and in long enough extents. Holes between other things promise no length, so all that is
// counted on lies in one stretch, allocated past the root's end:
//
//  - an image's room for each group that has no full image yet, whether its pages are stored or only in the
//  log;
//  - the *reserve*, for rewriting a group whose image is full. That frees as long an extent as it takes.
//
// Only tight pieces use it, and they write no bundle (checkpoint/sweeper.h). A commit that adds pages and any
// other piece each raise a shared word, and then allocate for both words. So the later of the two allows for
// the other.
#pragma once

#include "store/root.h"

namespace wharf {

// For the first opener, after the log's recovery.
void recover_room(const Region& region, const platform::File& file, const Root& root);

// These throw Errc::no_space. `file` is open for writing.

// Call before ordering a commit that creates pages below `page_limit`.
void make_room_for_pages(const Region& region, const platform::File& file, PageId page_limit);
// Call before a piece takes blocks below `end`.
void make_room_for_blocks(const Region& region, const platform::File& file, uint32_t end, bool tight);

void note_published_images(const Region& region, const Root& root);

}  // namespace wharf
