// Disk space. There is one rule: each file has a *reserve* that only a checkpoint may use, and a commit is
// ordered only once there is room for its checkpoint too. log/segments.h keeps the log's reserve,
// and this the main file's.
//
// A checkpoint writes before it frees, and the log cannot be reset without one. So on a full disk it must
// still have room, and in long enough extents. Holes between other things promise no length, so all that is
// counted on lies in one stretch, allocated past the root's end:
//
//  - an image's room for each group that has pages but no full image, whether they are stored or in the log;
//  - the reserve itself, for rewriting groups whose images are full. Each frees as long an extent as it takes.
//
// Only tight steps use it, and they write no bundle (checkpoint/sweeper.h). A commit that adds pages and any
// other step each raise a shared word, and then allocate for all the words. So the later of the two allows
// for the other.
//
// Page numbers that were reserved and never used leave *gaps*: groups with no pages, and so with no room. Once a commit
// has been refused, others pass over the free pages in those (tree/space.h).
//
// checkpoint/doubtful_blocks.h, headroom.h and quorum_room.h say what compaction, a closed file and a quorum add to this, and
// commit/last_pages.h what erases do.
//
// An allocation counts once it has been synced. Otherwise a power cut could undo it. And on ext4 with no journal,
// a flush of the log can store the main file's inode without the block of extents that it has come to lead to.
#pragma once

#include <functional>
#include <span>

#include "files/file_set.h"
#include "log/log.h"
#include "store/root.h"

namespace wharf {

// For the first opener, after the log's recovery.
void recover_room(const Region& region, const platform::File& file, const Root& root);
// Allocates what a first commit needs in the log, before a checkpoint can take that room. Returns whether
// the opener should checkpoint alone: the log lacks it, or is mostly the unused ends of segments, as when one
// session after another commits a little and dies.
bool should_empty(const Log& log);
// For a compaction that holds the fence, and has that root: asks only for what it and the pages below the page
// count need. `page_count` gives that after every commit that has been ordered.
void lower_room(const Region& region, const Root& root, const std::function<PageId()>& page_count);
uint64_t blocks_to_keep(const Region& region, const Root& root);
// Whether the main file or the log has any page in that page's group.
using HasGroupOf = std::function<bool(PageId)>;

// Whether that page and all below it have room, in gaps too.
bool is_covered(const Region& region, PageId id);
bool has_room_for_another_group(const Region& region);
// See PageEditor::lacking_room.
uint32_t pages_lacking_room(const Region& region, PageId id, const HasGroupOf& has_group_of);

// These throw Errc::no_space, or Errc::busy if the room would lie past a truncate that is to come. The main file is open for writing.

// For a handle's first commit. A file that was restored or copied may lack its reserve, and have holes.
void restore_reserve(const Region& region, const FileSet& files);
bool has_reserve(const Region& region);  // Errc::busy while a compaction shortens the file
// Call before ordering a commit that creates these pages.
void make_room_for_pages(const Region& region, const FileSet& files, std::span<const PageId> created,
                         const HasGroupOf& has_group_of);
void make_room_for_another_group(const Region& region, const FileSet& files);  // see commit/last_pages.h
// If room for pages is refused to a commit on the way to an erase. It leaves room for a tight step of one group.
bool try_take_from_reserve(const Region& region, const FileSet& files, std::span<const PageId> created,
                           const HasGroupOf& has_group_of);
// Call before a step takes blocks below `end`.
void make_room_for_blocks(const Region& region, const FileSet& files, uint32_t end, bool tight);

// Growing ahead of need, in the background, spares commits the call.
bool should_grow_ahead(const Region& region);
void grow_ahead(const Region& region, const FileSet& files);

// How many groups the reserve lets one tight step rewrite.
uint32_t groups_per_tight_step(const Region& region);

void note_published_images(const Region& region, const Root& root);
// For a compaction, before it orders a root with fewer full images. It may never come to lower_room, and those who use
// these groups again must then get room for them anew.
void note_dropped_images(const Region& region, uint32_t count);

}  // namespace wharf
