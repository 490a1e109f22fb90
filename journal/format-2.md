# Format 2

**This is history: the design as it stood before the switch.** The reasons still hold, but the bytes below are not the released ones.
[format.md](../docs/internals/format.md), [main-file.md](../docs/internals/main-file.md) and [checkpoints.md](../docs/internals/checkpoints.md) describe what was built.

| part of this page | what became of it |
|---|---|
| Header; The log; Recovery and closing | changed: [header-marks.md](header-marks.md), [log-bytes.md](log-bytes.md) |
| Root; Maps | replaced by trees of sheets: [sheets.md](sheets.md) |
| Bundles; Merges and rewrites; A read | old versions moved to pasts, and damage is left in place: [old-versions.md](old-versions.md), [damage-in-checkpoints.md](damage-in-checkpoints.md) |
| A sweep; A full disk | changed: [sweeps-that-get-somewhere.md](sweeps-that-get-somewhere.md), [room-on-a-full-disk.md](room-on-a-full-disk.md) |
| Pages that bypass the log; loans; all that is marked *not built* | not built |
| Compaction and erasure; Migration | built otherwise: [compaction.md](compaction.md), [upgrade.md](upgrade.md) |

[checkpoints-out-of-place.md](checkpoints-out-of-place.md) says why it was chosen, and
[building-format-2.md](building-format-2.md) what building changed, with the first timings. A rule marked **[M]** is one without which a model in
[tools/models](../tools/models) fails.

A checkpoint never overwrites anything that is in use. It writes the log's changes to free blocks of the main file, as deltas sorted by
page or as fresh images. It syncs, and orders a reset record that names a new root. Versions that snapshots see are kept among those
deltas. So **only the newest root is alive**: nothing pins a root or the log, and there is no `db-retained`.

| word | meaning |
|---|---|
| block | `page_bytes` of the main file. An *extent* is consecutive blocks |
| group, zone | 64 consecutive page numbers; 256 consecutive groups. At most an eighth and a quarter of a segment's pages, so that small tests have many |
| image | whole pages of one group, in one extent |
| version | one page's delta from its version before, with its stamp and resulting checksum |
| bundle | versions of one group's pages. A *run* is the bundles of one level in a zone, which lie end to end |
| part | an image or a bundle. A group's *line* lists an image and four bundles, and a zone's *map* is its lines |
| root | the list of maps and free extents, and how far the checkpoint has got |
| sweep | one checkpoint: each changed group in order, up to one target |
| piece | up to 8 MiB of writes and one new root. Sweeps, merges, loans and compaction are all made of pieces |
| fence | a shared counter. Only whoever raised it last may start a write or order a reset |
| loan | blocks that one handle may write without the fence. *Not built* |

## The main file

Integers are little-endian. Checksums are CRC-64/XZ. A thing's **digest** is the checksum of its content without its seals, put through
SplitMix64's finalizer, so that a CRC's linearity cannot cancel it. The reference to a thing holds its digest, and each separately read
portion is *sealed* with it. So one page or line can be checked alone, and bytes from another moment pass only if they are the same **[M]**.

Every block below the root's `end` has disk space, and is in exactly one of: the header, the root, a map, an image, a run and the free list.

### Header

Block 0. All of it is in the first 512 bytes, and it is the only thing written in place.

| offset | field |
|---|---|
| 0 | as in format 1, with version 2: magic, geometry, database id, checksum |
| 64 | *closed* mark: `u64` checksum (seed: the database id), number, floor, a horizon that no commit follows; a root reference |
| 128 | *in-use* mark, as in format 1 |
| 192 | the closed mark's receipt, as in format 1 |
| 208 | the note of how far the log was durable, as in format 1 |
| 256 | a restored file's origin, as in format 1 |

A **root reference** is `u64` serial, `u32` block, `u32` blocks of both copies, and `u64` the checksum of its first section **[M]**.
The *home* and the note of the inode's times are still written, but cause no full read: a page that is too new fails its seal.

### Root

Two copies, one after the other, since damage here would lose everything. Readers need only the first section.

| offset | first section |
|---|---|
| 0 | `u64` magic `WharfRoo`, database id, serial |
| 24 | `u64` horizon, target. They are equal between sweeps |
| 40 | `u32` cursor: groups below it are as of the target, and the others as of the horizon. `u16` the level to which the cursor's zone is being merged; `u16` whether the sweep is purging |
| 48 | `u64` `expired_below`: versions are no longer kept for older snapshots **[M]** |
| 56 | `u32` `end`, in blocks; a limit above every stored page; groups with a full image; 0 |
| 72 | `u32` zones, free extents; `u64` checksum of the second section |
| 88 | for each zone, 48 bytes: `u64` place of its map, or 0; `u64` its digest; `u64` newest stamp; `u64` bytes kept only for snapshots; four `u32` merge credits |

The second section lists the free extents in order, as `u32` block and count.

A **place** is bits 0 to 39, an offset in units of 64 bytes, and 40 to 63, a size in the same units.

### Maps

Lines of 176 bytes, up to the zone's last group that has pages. A full map is eleven blocks of 4 KiB.

| offset | line |
|---|---|
| 0 | `u64` checksum of the rest (seed: the map's digest XOR the group's number, scrambled) **[M]** |
| 8 | `u32` bytes of bundles written since its image; `u32` bytes kept only for snapshots |
| 16 | the image, and the bundles of levels 0 to 3, which is oldest first. Each is 32 bytes, or zeros: `u64` bitmap of its pages, place, digest, newest stamp |

### Images

The pages of the bitmap, in order. A page is as in format 1, but for its seal **[M]**: the `u32` at offset 0 is the low half of the
digest, and the high half is XORed into the low half of its checksum. The other 32 bits let salvage recognise a page that has lost its map.

*Not built:* a *placed* image was written before its pages had numbers. Each has the low half of its block number as its id, and stamp 0. The reader
checks that, and fills in the page's number and the part's stamp. Its digest is that of the whole write, which may span several groups.

### Bundles

A `u32` offset for each page of the bitmap, and one for the end. Then each page's versions, oldest first.

| offset | version |
|---|---|
| 0 | `u32` low half of the checksum of the rest (seed: the bundle's digest, the page's number, and how many of its versions come before) **[M]** |
| 4 | `u16`: bits 0 to 12, the delta's size in units of 4 bytes; 13 and 14: 0 delta, 1 whole, which is a delta from zeros, 2 discarded; 15, another follows |
| 6 | `u64` stamp |
| 14 | `u64` the resulting page's checksum **[M]**, XOR the bundle's digest |
| 22 | the delta, as in format 1's log |

## The log

The log is format 1's, with one addition: a reset record may have a root reference after its horizon. Openings name no root.

**The rest of this section is step 10, and is not built.** A **range** is a `u16`: the first word in bits 0 to 10, and the count less one in bits 11 to 15.
Bundles would use the same.

Segments, generations, positions and salts are as in format 1. The file may end inside a segment, so a small log starts at 64 KiB.

| offset | record |
|---|---|
| 0 | `u64` checksum of the rest (seed: the salt XOR the position) |
| 8 | `u64`: bits 0 to 18, size in words; 19 to 21, kind; 22 to 39, how far behind the durable position was, in 64 bytes rounded up, or all ones; 40 to 63, milliseconds since the opening |

A generation is closed once it is 2^24 ms old. Where the record before is staged goes in a prefix of the staging copy, which is not flushed.

| kind | body |
|---|---|
| 1, opening | `u64` database id, salt, generation, the end and the salt of the generation before, time in ms since 1970, index buckets, horizon. Its seed is 0 |
| 2, commit | an entry for each changed page |
| 3, reset | `u64` horizon; a root reference |

| offset | entry |
|---|---|
| 0 | `u32` low half of the checksum of the rest (seed: the salt XOR its position); `u32` page number |
| 8 | `u64` the resulting page's checksum or, if placed, its image's digest |
| 16 | link to the page's previous entry: `u32` words back, or 0; `u32` where it is staged |
| 24 | `u16` neighbours; `u16`: bits 0 to 9, ranges; 10 to 15, 1 to 32 for a delta's depth, 0 whole, 61 discarded, 62 summary, 63 placed |
| 28 | neighbours, each a link and a `u32` page; if whole, a summary or placed, `u32` words back to the last such entry; if placed, `u64` block; the ranges; zeros to 8 bytes; the words |

A **summary** ends a chain of 32, where format 1 logs the page whole. It holds every word changed since the stored version. Each cached frame
keeps a mask of the words that entries have changed in it, and a mask with too many bits is still right. A placed page's stamp is its record's position.

By arithmetic, a gateway commit is then 16 bytes of header, 84 of entry headers and ranges, 176 of words, and about 36 of summaries and neighbours: 312.

## Shared memory

| word | written by | a death leaves |
|---|---|---|
| `fence` | raised by whoever takes the checkpoint turn | nothing |
| the newest root's reference, and where its record ends | installed like an index entry, by its orderer or the next to build on it or flush it | work for that one |
| `horizon` | raised to a root's by a checkpointer, once that root's record is durable | work for the next piece |
| `target` | raised before snapshots are scanned | a sweep that the next holder does |
| `awaited` | whoever waits for a checkpoint | one sweep that hurries |
| the room's words | committers that add pages, and pieces that grow | an estimate that is too high |
| a slot's `pages` | its owner, for one extent | ignored |

## A piece

1. Be a user of the database, and see that the file is marked in use **[M]**. Take the turn, from a live holder if it is silent **[M]**.
   Raise the fence, then bump the head, so that a rival who has read it cannot order a reset **[M]**.
2. Settle the head, load the root, and wait until its reset is durable **[M]**. Only then are the blocks that it dropped free, and the horizon raised.
3. Scan the slots for announced extents, and leave those out of the free list **[M]**.
4. For each write, in requests of up to 64 KiB: take the smallest free extent that holds the whole image, map or 256 KiB of bundles, or else grow.
   Announce it **[M]**, recheck the fence **[M]**, write, start the write-back, withdraw. Grow with `fallocate`, never by setting the length **[M]**.
5. Write the changed maps and the root in the same way. The new free list is the old, less what was taken, plus the old root and the blocks
   that each old map reaches and its successor does not. Runs of different zones share no block.
6. Sync **[M]**. If that fails, drop the piece: the next one writes everything afresh.
7. Read the head, check the fence **[M]**, and order the reset by the head's compare-and-swap. If the head has moved, repeat this step.

A holder goes on from step 2. One that is displaced loses one piece, holds one extent until it wakes, and has nothing to undo. It asks for
twice the patience next time, as a displaced committer does. Segments are reused once a durable opening names a horizon past them, as now.

### A sweep

If the root is between sweeps, the target is the durable position. Otherwise it is the root's **[M]**. Raise the shared target, then scan
the snapshots **[M]**, again for each piece. List the changed pages by reading the log from the horizon to the target.

For each changed group from the cursor on, overlay each page's entries into one version, with a break wherever a snapshot falls **[M]**. No page is
read for that. The piece that does the last group raises the horizon to the target **[M]**.

### Merges and rewrites

They happen as the sweep passes a zone, so they have no job, turn or rival of their own. All of this is policy, and may change within the format.

| when | then |
|---|---|
| a zone has four runs | all gain credit alike, with a little noise. The first whose credit reaches its size is merged with the newer ones and this sweep's |
| a zone's runs pass a quarter of its pages | all are merged, and each group whose deltas are over an eighth of it is rewritten |
| a group's deltas reach half of it | it is rewritten. New and bulk data go this way at once |
| all runs are being merged, and a group's bundles have cost as much as its image | it is rewritten |
| the log is idle | *not built:* groups with deltas are rewritten, slowly |

A **merge** overlays versions with no open snapshot between them **[M]**. So whatever no snapshot sees is freed, whatever its age.

A **rewrite** builds each page, verified. The new image holds the *oldest* version that is kept **[M]**, and a bundle holds any later ones.
So the rules count only deltas that a rewrite would absorb, and a long snapshot postpones rewrites with no rule of its own. The bound is one
version of a page for each snapshot. A page that is discarded, or cannot be built, is left out, and reads as damaged.

Over `retained_bytes_max`, a sweep *purges*: it merges every zone that keeps anything. If the next finds that this was not enough, `expired_below`
passes the oldest snapshot. So the cap can be overshot by two sweeps' versions.

A damaged bundle gives its pages a discarded version, and a damaged line is taken for empty. So neither stops the log, or lets an older page pass.

## A read

1. Load the newest root's reference. If that has changed, read the root's first section. Each lane has its own copy.
2. The *floor* is the root's target if the group is below the cursor, and otherwise its horizon. Follow the page's log entries
   from the floor to the snapshot. If they end in a whole one, go to step 5.
3. Read the line, and the page from its image.
4. From the bundles that have the page, apply in order the versions before the snapshot. Check each, also one that is skipped.
5. Apply the log's entries. Verify the last checksum, or the image's seal if nothing was applied.
6. If `horizon` has passed the floor, start over **[M]**. After a failed check, start over if there is a newer root. Otherwise it is damage.

Nothing is cached in `db-shm`. A lane that reads fast maps lines and bundles, and the others use `pread`.

**An old snapshot** reads in just that way, through the newest root. It registers, then rechecks the target **[M]**. One below
`expired_below` may skip no stored version **[M]**, and gets `snapshot_expired` where it would have to. A commit's draft is not registered, and
starts again if it is older than the floor.

*Not built:* **a reader without write access** maps `db-shm` read-only, and starts at the durable position, where the index is complete. It registers by a
read lock on byte `position / 8` of the main file, which is below the other locks and needs no right to write, and the scan finds such locks with `F_OFD_GETLK`. With no
live session it uses the closed mark's root, or indexes a crashed log privately. It then looks for a session, and at the marks, after taking each
snapshot's lock and after any failed check. So it keeps nobody out, and costs at most `retained_bytes_max`.

## Recovery and closing

**Recovery** is format 1's. The root is the one with the highest serial, of the closed mark and the records that it adopts. A segment header names
a horizon only once the record that set it is durable, and that record lies after it, so recovery comes to it. There are no torn pages and no leaked
blocks. A sweep under way goes on from its cursor. An older main file fails the root's checksum, or a seal later.

If the log's reserve has been drawn on, or cannot get disk space, the first opener **empties the log** before it lets others in. Being alone, it names its
roots in the header, so it needs no room in the log. It then marks the file closed, and starts afresh.

**The last close** leaves, and finds no other user. If a commit follows the horizon, it becomes a user again to sweep **[M]**. Then it leaves, takes a
number **[M]**, finds no other user, and reads the root **[M]**. If still no commit follows the horizon, it writes the closed mark.

**A mixed copy** has one root, from its header or its log. Each byte that a read uses is tied to that root by digests, so it gives that
state or an error, whatever is committed later. Opening does not read the whole file to find out which; `wharf check` does.

## Pages that bypass the log

*Not built.* Bulk loads go through the log, and so are written twice. A line has no place yet for a second image, nor a root for loans.

Bulk loads and values of 64 KiB or more use **loans**. A handle posts what it wants, from 1 MiB and doubling to 64 MiB, and the next piece lends
it extents. If there is no holder, it makes that piece itself. It asks again when half is used. Until then a value goes through the log.

1. Write the pages into the loan, and sync **[M]**, outside the commit turn. A retry after a conflict uses them again.
2. Order an ordinary commit, with a placed entry for each page. That is 1% of the bytes, and it tells every cache and follower.
3. The sweep puts those blocks in the line as a placed image, and takes them out of the loan **[M]**. An older image is dropped once
   all its pages are replaced and no snapshot sees them.
4. A piece ends a loan that was given back or whose owner is dead **[M]**, and then reads the head **[M]**. What is left of it is free once the
   horizon has passed that head **[M]**.

So any free page number can be loaded, and "never used before" and `cut_at` go. A loan always leaves the reserve alone.

## A full disk

Holes between other things promise no length, so all that a checkpoint counts on is one stretch of the file, allocated past the root's `end`. It has an
image's room for each group that has no full image yet, and the **reserve**: four of the largest image, the largest map and a root.

- A commit that adds pages first allocates that stretch **[M]**, or gets `no_space`. Erasing adds none. So does a piece before it takes any block **[M]**.
- A piece that cannot is made again as a *tight* one. Snapshots expire **[M]**, and it rewrites the next changed group. That either uses the group's own
  room, or frees as long an extent as it takes. The reserve has room for three paused writes too **[M]**.
- Commits keep two spare segments for the log: one for roots, and one for the header that frees the rest.

A tight piece syncs twice for each group, so checkpoints on a full disk are slow. The room that bundles take is not won back for new pages. A power cut can
undo an allocation, and if the disk fills before that is made again, a checkpoint may have to wait for space.

## Compaction and erasure

Built otherwise than it was designed: see [compaction.md](compaction.md#blocks-in-format-2). `src/ops/compact.cpp` lists the steps.

## Backups, check and salvage

A **backup** reads through a snapshot, as in format 1, and restores as format 1. **`check`** also verifies the root and the maps, and that each block has one owner.

*Not built:* an increment skips, unread, each zone and part whose newest stamp is before `since`. It still reads
the branches and the free list. So it cannot give the digest of the pages that it leaves out. In backup version 2 the header names the base's tag
and position instead, and the *histories* tree below proves that they are in this snapshot's past. A **restore** writes full images, maps and a root.

*Not built, and refused:* **salvage** tries both copies of the root, then older roots and maps
by their seals, and then loose pages. It reports what it took from anywhere but the current root, since that may be stale.

## The controller

There is one measure of room, and one pure function, in `sweep/pace.cpp`. The checkpointer asks it before each write, and a committer before each commit.
It serves format 2 only. The measure is how far the log is *ahead* of the sweep's target or, between sweeps, of one *window*, which is 128 MiB by default.

| | when |
|---|---|
| a sweep begins | the backlog is a window, or someone waits for it |
| it writes, rather than rests | its share done is behind `ahead` over three quarters of a window, or its age over 20 s; or someone waits, or is delayed |
| commits are delayed | `ahead` passes an eighth of the cap, and a quarter more times the share done. The *excess* `e` goes from 0 to 1 over another eighth |
| by | 4 ms times `e² / (1 - e)`, and as much again for each 4 KiB of the last record; at most 100 ms |
| a silent holder is displaced | after 100 ms, falling to 4 ms with the excess or when someone waits |

When the log is full, committers make pieces themselves. *Not built:* a process that closes while a sweep is due makes one piece. The constants are guesses.

## Migration

*Not built.*

`src/format1/` holds one reader: it finds a format 1 database's last committed state from its header, log and carried pages, and writes nothing.
A read-only open uses it directly. The first open that may write, with nobody else attached, does this:

1. Read the file once, with format 1's checks for torn copies. Fill any holes below its last intact page.
2. Each group becomes an image where it lies. Those pages have no seal, so one bundle gives each a version with its checksum **[M]**: an empty
   delta, or the difference that the log makes, or the whole page if it is torn. That is 0.6% of the file, and costs each read one delta until a rewrite.
3. Append the bundles, the maps and a root. Sync.
4. Write the header's one sector, with version 2 and a closed mark. Sync. Remove the side files.

Before step 4 it is the same format 1 database with rubbish at its end, and after it a closed one of format 2. Old releases refuse version 2. A new one
refuses a format 1 file that has a live user, and says to close them all. The way back is a dump. Version 1 backups restore through the usual path.

## What later work needs on disk

| need | what serves it |
|---|---|
| a tiny database | Nothing is rounded up past a block. One row is a header, four pages, a map, two roots and the reserve: about 150 KiB by design. The log starts at 64 KiB |
| opening without a write | A closed file is read from its header's root |
| 100 KB values written once | Loans. A value is copied again only when its group is rewritten, so the tree should keep large values in groups of their own |
| commit times | Each record has its millisecond. A clock that steps back repeats the last one, so times never fall. A backup's header has its time |
| a history's identity | A fourth catalogue tree, *histories*, whose root is at offset 16 of the root record. A session's first commit adds its position and its random tag, and the last 65,536 stay. (Tag, position) is in a database's past if that tag's row is there and the next row is later. Copies part at their next session |
| commits that are visible before they are durable | Nothing on disk. They are written to the log unsynced, and recovery adopts intact records. Targets, followers and backups use only the durable position. They place no value without a sync |
| standbys | They get page bodies and deltas, never blocks, and commit them with positions and a layout of their own. Page 1, now an ordinary page, holds `u64` role, source id, tag and position, and `held` |
| catching up in many commits | `held` is a snapshot that survives crashes: each sweep reads it from page 1, never expires it, and the standby's readers start there. What changed is found as for an increment |
| archives | A backup, then the log's records with placed pages filled in. After a gap, an increment |
| feeds | Rows in a table, written by the commit that they describe, with a list of feeds in the catalogue. Nothing in the pager |

## The order of building

Each step leaves the engine whole, with its tests passing. Until step 9 both formats run, and only the tests, the simulator and the benchmark can create
format 2 (`base/format_2.h`). No interface lies between them: `is_format_2` and `closed_root` mark each place where they part. Step 1 was dropped, so that format 1
stays the rival that it was. The new folders are `store/` and `sweep/`, whatever the table calls their files.

| | step | adds | changes | deletes | tested by |
|---|---|---|---|---|---|
| 1 | *Dropped.* The controller, under format 1, with `swept` from its plan | `checkpoint/pace` | `checkpointer`, `log_keeper`, `commit/committer`, `log/segments`, `pager/stats` | `checkpoint/pacer`, `commit/throttle` | unit tests; the gateway, unchanged |
| 2 | *Built.* The bytes, as pure code | `store/{seal, bundle, map, root, extents}`, `base/word_mask` | `log/delta` gains ranges and overlays | | round trips, random overlays against whole pages, a fuzz target |
| 3 | Format 1's reader | `format1/{header, log, reader}` | read-only opens that work alone, `ops/raw_pages` | | the fixtures |
| 4 | *Built, but for restoring.* Reading a root | `store/{page_store, stored_pages, whole_file_writer}` | `read/page_builder`, `files/{file_header, main_reader}`, `ops/{restore, check}` | | restore to format 2 and read it; every mixture of two small files |
| 5 | *Built.* Pieces and sweeps, with one run, merged each time. Loads use the log | `checkpoint/{piece, sweep, group_writer}` | `log/{reset, appender, recovery}`, `shared/layout`, `attach/*`, `files/marks` | | the simulator, which checks that no write hits a block of a live root; a planted bug for each **[M]** so far |
| 6 | *Built.* Levels, rewrites, expiry, the reserve and tight pieces | `checkpoint/{merge_policy, room}` | `sweep`, `commit/draft` | | unit tests of the policy; full disks in the simulator; the first timings, fresh and aged |
| 7 | Loans | `store/loans` | `files/direct_pages`, `commit/draft`, `txn/large/load_pages`, `piece` | | the simulator's loads and power cuts |
| 8 | Compaction and salvage; migration | `checkpoint/vacate`, `format1/migrate` | `ops/{compact, scrubber, salvage, raw_pages}` | | the erasure tests; a kill and a power cut at each step of a migration |
| 9 | **The switch.** Docs, and new fixtures | | `attach/*`, `files/{file_match, file_set, side_files}`, `tree/{space, hidden}`, `tools/sim/aims.txt` | `store/page_store`, `checkpoint/{checkpointer, plan, carrier, image_builder}`, `read/retained`, `ops/mover`, `cut_at`, the home | everything, and a wide search |
| 10 | Smaller records, summaries and times | | `log/{record, appender, flusher, scanner, staging}`, `commit/draft`, `read/page_cache` | | the log's fuzz target; bytes for each commit |
| 11 | Histories, and increments that skip | `tree/histories` | `ops/{backup, backup_format, backup_chain}` | | bytes read; parted histories refused |
| 12 | Readers without write access | `attach/lock_pins` | `attach/{open, membership}`, `sweep` | the frozen lock | such a reader in the simulator |
| 13 | Values written once; idle rewrites; small logs | | `tree/value_pages`, `txn/workspace`, `merge_policy`, `log/segments` | | bytes written; aged reads |

Time aged reads before anything is deleted: they are the figure most likely to miss.
