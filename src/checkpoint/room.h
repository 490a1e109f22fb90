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
// Only tight pieces use it, and they write no bundle (checkpoint/sweeper.h). A commit that adds pages and any
// other piece each raise a shared word, and then allocate for all the words. So the later of the two allows
// for the other.
//
// Page numbers that were reserved and never used leave *gaps*: groups with no pages, and so with no room. Once a commit
// has been refused, others pass over the free pages in those (tree/space.h).
//
// Blocks that a compaction has set out to give back are *doubtful*: its call may come at any time, and it may die just
// after. They count as no room, and no piece takes them, until that is over and they have been allocated again.
//
// A closed database has no log, and the disk may fill before its next commit. So past the reserve the file has a *spare*: as
// much allocated space as the smallest log needs. A log that finds no room takes that space, and the last closer puts it back.
//
// A quorum can neither confirm nor take back a commit that most voters cannot store, so it would answer nothing more. Each host
// therefore tells the others how many pages it has room for, and a primary begins no group past what a majority has.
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

// For a restored or upgraded file that is whole, and that nobody can open yet. It adds the spare too, if the disk has room.
// Returns the size that the file has with all of both.
uint64_t allocate_first_reserve(const platform::File& file);
// For the first opener, after the log's recovery.
void recover_room(const Region& region, const platform::File& file, const Root& root);
// For the first opener of a closed file: lets the log put off its reserve, if the file has its spare (log/segments.h).
void count_on_spare(const Region& region, const FileSet& files);
// Allocates what a first commit needs in the log, before a checkpoint can take that room. Returns whether
// the opener should checkpoint alone: the log lacks it, or is mostly the unused ends of segments, as when one
// session after another commits a little and dies.
bool should_empty(const Log& log);
// For a compaction that holds the fence, and has that root: asks only for what it and the pages below the page
// count need. `page_count` gives that after every commit that has been ordered.
void lower_room(const Region& region, const Root& root, const std::function<PageId()>& page_count);
uint64_t blocks_to_keep(const Region& region, const Root& root);
// For a compaction that has announced these blocks, and is about to give them back. False if it must not, since they
// have come to be needed, or another is at the same. Either way it then withdraws, and calls restore_reserve.
[[nodiscard]] bool try_give_up(const Region& region, Extent blocks);
// Ends the doubt, unless its blocks are still announced, or are needed and cannot be allocated. Returns what is left.
Extent settle_doubt(const Region& region, const FileSet& files);
// Whether a live compaction has announced a truncate.
bool is_being_shortened(const Region& region);

uint64_t spare_bytes(const Region& region);
// Where the last closer allocates it. That harms nothing, however late it comes.
platform::ByteRange spare_range(const Region& region, const FileSet& files);
void allocate_spare(const platform::File& file, platform::ByteRange range);  // or as much of it as fits
// For the first opener of a closed file, where a full disk takes not even an empty log. It frees the end of the spare, and
// returns that range, which is to be allocated again once the side files are there.
platform::ByteRange lend_spare_for_names(const platform::File& file, const FileHeader& header);
// For a first opener that has removed a crashed session's log, whose space may have been all the room for the next one.
void restore_spare(const Region& region, const FileSet& files);
bool has_spare(const Region& region, const FileSet& files);  // perhaps
// For one who is about to lend the spare. If the reserve has moved up into it, the end of the reserve counts as spare.
void complete_spare(const Region& region, const FileSet& files);

// How many pages the database could have here, if the log gave back all that it can do without. It errs low. While there is no
// room it stays within the answer `before`, so that what erases have taken past that does not raise it.
PageId pages_that_fit(const Region& region, const FileSet& files, PageId before);

// The Errc::no_space of a primary whose own disk may have room.
struct QuorumLacksSpace : Error {
  using Error::Error;
};
// Call before ordering a commit of this host's own that creates these pages. One on the way to an erase may have a few more.
void check_quorum_has_room(const Region& region, std::span<const PageId> created, bool is_for_erase);

// Whether the main file or the log has any page in that page's group.
using HasGroupOf = std::function<bool(PageId)>;

// See PageEditor::lacking_room.
uint32_t pages_lacking_room(const Region& region, PageId id, const HasGroupOf& has_group_of);

// These throw Errc::no_space, or Errc::busy if the room would lie past a truncate that is to come. The main file is open for writing.

// For a handle's first commit. A file that was restored or copied may lack its reserve, and have holes.
void restore_reserve(const Region& region, const FileSet& files);
// For a session's first commit. A tight piece gains no room by freeing blocks that a copy of the file shares. This gives the
// file its own, if that is quick and the disk has room to spare. It does not throw.
void unshare_blocks(const Region& region, const FileSet& files);
bool has_reserve(const Region& region);  // Errc::busy while a compaction shortens the file
// Call before ordering a commit that creates these pages.
void make_room_for_pages(const Region& region, const FileSet& files, std::span<const PageId> created,
                         const HasGroupOf& has_group_of);
// If that is refused to a commit on the way to an erase. It leaves room for a tight piece of one group.
bool try_take_from_reserve(const Region& region, const FileSet& files, std::span<const PageId> created,
                           const HasGroupOf& has_group_of);
// Call before a piece takes blocks below `end`.
void make_room_for_blocks(const Region& region, const FileSet& files, uint32_t end, bool tight);

// Growing ahead of need, in the background, spares commits the call.
bool should_grow_ahead(const Region& region);
void grow_ahead(const Region& region, const FileSet& files);

// How many groups the reserve lets one tight piece rewrite.
uint32_t groups_per_tight_piece(const Region& region);

void note_published_images(const Region& region, const Root& root);
// For a compaction, before it orders a root with fewer full images. It may never come to lower_room, and those who use
// these groups again must then get room for them anew.
void note_dropped_images(const Region& region, uint32_t count);

}  // namespace wharf
