# Format 2

**This is a design. None of it is built.** [checkpoints-out-of-place.md](checkpoints-out-of-place.md) says why it was chosen, and
has the numbers. A rule marked **[M]** is one without which a model in [tools/models](../tools/models) fails. The rest is reasoned only.

A checkpoint never overwrites anything that is in use. It writes the log's changes to free blocks of the main file, as deltas sorted by
page or as fresh images. It syncs, and orders a reset record that names a new root. Versions that snapshots see are kept among those
deltas. So **only the newest root is alive**: nothing pins a root or the log, and there is no `db-retained`.

| word | meaning |
|---|---|
| block | `page_bytes` of the main file. An *extent* is consecutive blocks |
| group, zone | 64 consecutive page numbers; 256 consecutive groups |
| image | whole pages of one group, in one extent |
| version | one page's delta from its version before, with its stamp and resulting checksum |
| bundle | versions of one group's pages. A *run* is the bundles of one level in a zone, which lie end to end |
| part | an image or a bundle. A group's *line* lists up to five, and a zone's *map* is its lines |
| root | the list of maps, free extents and loans, and how far the checkpoint has got |
| sweep | one checkpoint: each changed group in order, up to one target |
| piece | up to 8 MiB of writes and one new root. Sweeps, merges, loans and compaction are all made of pieces |
| fence | a shared counter. Only whoever raised it last may start a write or order a reset |
| loan | blocks that one handle may write without the fence |

## The main file

Integers are little-endian. Checksums are CRC-64/XZ. A thing's **digest** is the checksum of its content without its seals, put through
SplitMix64's finalizer, so that a CRC's linearity cannot cancel it. The reference to a thing holds its digest, and each separately read
portion is *sealed* with it. So one page or line can be checked alone, and bytes from another moment pass only if they are the same **[M]**.

Every block below the root's `end` has disk space, and is in exactly one of: the header, the root, a map, an image, a run, a loan and the free list.

### Header

Block 0. All of it is in the first 512 bytes, and it is the only thing written in place.

| offset | field |
|---|---|
| 0 | as in format 1, with version 2: magic, geometry, database id, checksum |
| 64 | *closed* mark: `u64` checksum (seed: the database id), number, floor; a root reference |
| 128 | *in-use* mark: `u64` checksum, number, floor, tag |
| 192 | the closed mark's receipt, as in format 1 |
| 208 | the note of how far the log was durable, as in format 1 |
| 256 | a restored file's origin, as in format 1 |

A **root reference** is `u64` block, `u32` blocks of one copy, `u32` bytes of its first section, and `u64` that section's checksum **[M]**.
The *home* and the note of the inode's times go, with the two full reads that they caused: a page that is too new now fails its seal.

### Root

Two copies, one after the other, since damage here would lose everything. Readers need only the first section.

| offset | first section |
|---|---|
| 0 | `u64` magic `WharfRoo`, database id, serial |
| 24 | `u64` horizon, target. They are equal between sweeps |
| 40 | `u32` cursor: groups below it are as of the target, and the others as of the horizon. `u32` the level to which the cursor's zone is being merged |
| 48 | `u64` `expired_below`: versions are no longer kept for older snapshots **[M]** |
| 56 | `u64` `end`, in blocks; `u64` pages stored |
| 72 | `u32` zones, free extents, loans, 0; `u64` checksum of the second section |
| 96 | for each zone, 40 bytes: `u64` place of its map, or 0; `u64` its digest; `u64` newest stamp; `u64` bytes kept only for snapshots; four `u16` merge credits, in KiB |

The second section lists the free extents in order, as `u64` block and `u32` count. Then come the loans: `u64` block, `u32` count,
`u32` number, `u64` the owner's incarnation, and `u64` the head when it ended, or 0.

A **place** is bits 0 to 39, an offset in units of 64 bytes; 40 to 60, a size in the same units; and 61 to 63, a kind: 0 none, 1 image,
2 placed image, 3 map, 4 to 7 a bundle of level 0 to 3.

### Maps

Lines of 176 bytes, up to the zone's last group that has pages. A full map is eleven blocks of 4 KiB.

| offset | line |
|---|---|
| 0 | `u64` checksum of the rest (seed: the map's digest XOR the group's number) **[M]** |
| 8 | `u32` bytes of bundles written since its image; `u32` bytes kept only for snapshots |
| 16 | five parts of 32 bytes, newest first: `u64` bitmap of its pages, place, digest, newest stamp |

### Images

The pages of the bitmap, in order. A page is as in format 1, but for its seal **[M]**: the `u32` at offset 0 is the low half of the
digest, and the high half is XORed into the low half of its checksum. The other 32 bits let salvage recognise a page that has lost its map.

A *placed* image was written before its pages had numbers. Each has the low half of its block number as its id, and stamp 0. The reader
checks that, and fills in the page's number and the part's stamp. Its digest is that of the whole write, which may span several groups.

### Bundles

A `u32` offset for each page of the bitmap, and one for the end. Then each page's versions, oldest first.

| offset | version |
|---|---|
| 0 | `u32` low half of the checksum of the rest (seed: the bundle's digest XOR the page's number and this offset) **[M]** |
| 4 | `u16`: bits 0 to 9, the number of ranges; 10 and 11: 0 delta, 1 whole, which is a delta from zeros, 2 discarded; 12, another follows |
| 6 | `u64` stamp |
| 14 | `u64` the resulting page's checksum **[M]**, XOR the bundle's digest |
| 22 | the ranges, and then their words |

A **range** is a `u16`: the first word in bits 0 to 10, and the count less one in bits 11 to 15. The log uses the same.

## The log

Segments, generations, positions and salts are as in format 1. The file may end inside a segment, so a small log starts at 64 KiB.

| offset | record |
|---|---|
| 0 | `u64` checksum of the rest (seed: the salt XOR the position) |
| 8 | `u64`: bits 0 to 18, size in words; 19 to 21, kind; 22 to 39, how far behind the durable position was, in 64 bytes rounded up, or all ones; 40 to 63, milliseconds since the opening |

A generation is closed once it is 2^24 ms old. Where the record before is staged goes in a prefix of the staging copy, which is not flushed.

| kind | body |
|---|---|
| 1, opening | `u64` database id, salt, generation, the end and the salt of the generation before, time in ms since 1970, index buckets, horizon; a root reference. Its seed is 0 |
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
| `reset`: a link to the newest reset record | installed like an index entry, by its orderer or the next to build on it or flush it | work for that one |
| `horizon` | raised by the same, after `reset` | the same |
| `target` | raised before snapshots are scanned | a sweep that the next holder does |
| `blocks_needed`, `blocks_allocated` | committers that add pages; each finished sweep recounts the first | an estimate that is too high |
| a slot's `extent` | its owner, for one write, zeroing or truncate | ignored |
| a slot's `loan`: the lowest that it still uses, and the blocks that it wants | its owner | loans that the next piece ends |

## A piece

1. Be a user of the database, and see that the file is marked in use **[M]**. Take the turn, from a live holder if it is silent **[M]**.
   Raise the fence, then bump the head, so that a rival who has read it cannot order a reset **[M]**.
2. Settle the head, load the root, and wait until its reset is durable **[M]**. Only then are the blocks that it dropped free.
3. Scan the slots for announced extents, and leave those out of the free list **[M]**.
4. For each write of up to 64 KiB: take the smallest free extent that holds the whole image, map or 256 KiB of bundles, or else grow.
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
| a line would need a sixth part | it is rewritten |
| the log is idle | groups with deltas are rewritten, slowly |

A **merge** overlays versions with no open snapshot between them **[M]**. So whatever no snapshot sees is freed, whatever its age.

A **rewrite** builds each page, verified. The new image holds the *oldest* version that is kept **[M]**, and a bundle holds any later ones.
So the rules count only deltas that a rewrite would absorb, and a long snapshot postpones rewrites with no rule of its own. The bound is one
version of a page for each snapshot. A page that is discarded, or cannot be built, is left out, and reads as damaged.

Over `retained_bytes_max`, the zones that keep most are merged. If that is not enough, `expired_below` passes the oldest snapshot.

## A read

1. Load `horizon`, then `reset`. If that has changed, read the root's first section, which a handle's lanes share.
2. The *floor* is the root's target if the group is below the cursor, and otherwise its horizon. Follow the page's log entries
   from the floor to the snapshot. If they end in a whole or placed one, go to step 5.
3. Read the line. The base is the page in the newest image that has it. If its stamp is not before the snapshot, check its seal and try the next image.
4. From the bundles that have the page, apply in order the versions from the base's stamp to the snapshot. Check each, also one that is skipped.
5. Apply the log's entries. Verify the last checksum, or the image's seal if nothing was applied.
6. If `horizon` has passed the root's, start over **[M]**. After a failed check, start over if `reset` has changed. Otherwise it is damage.

Nothing is cached in `db-shm`. A lane that reads fast maps lines and bundles before it maps images, and asks for them ahead of the page's copy.

**An old snapshot** reads in just that way, through the newest root. It registers, then rechecks the target **[M]**. One below
`expired_below`, or not registered, may skip no stored version **[M]**, and gets `snapshot_expired` where it would have to.

**A reader without write access** maps `db-shm` read-only, and starts at the durable position, where the index is complete. It registers by a
read lock on byte `position / 8` of the main file, which is below the other locks and needs no right to write, and the scan finds such locks with `F_OFD_GETLK`. With no
live session it uses the closed mark's root, or indexes a crashed log privately. It then looks for a session, and at the marks, after taking each
snapshot's lock and after any failed check. So it keeps nobody out, and costs at most `retained_bytes_max`.

## Recovery and closing

**Recovery** finds the log's end as in format 1, but a successor must also name its predecessor's salt. The root is that of the last reset or opening.
It reads that root, indexes the log from its horizon, and allocates the file up to `end` and the reserve. There are no torn pages and no leaked
blocks. All loans have dead owners. A sweep under way goes on from its cursor. An older main file fails the root's checksum, or a seal later.

**The last close** sweeps while it is still a user **[M]**. Then it leaves, takes a number **[M]**, finds no other user, and reads the root **[M]**.
If only resets and openings follow that root's horizon, it writes the closed mark. If a commit does, it joins again. It merges only where it must.

**A mixed copy** has one root, from its header or its log. Each byte that a read uses is tied to that root by digests, so it gives that
state or an error, whatever is committed later. Opening does not read the whole file to find out which; `wharf check` does.

## Pages that bypass the log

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

The **reserve** is one free extent with room for four of: the largest image, the largest map and the root. For one row that is about 110 KiB.

- A commit that adds pages first allocates the file, in steps of a sixty-fourth, to hold every page as an image beside the maps, loans and reserve **[M]**.
  If it cannot, it counts again without the pages that already have images, and then gives `no_space`. Erasing adds none.
- A piece that finds no room turns *tight*. Snapshots expire **[M]**, and it rewrites the groups that free most, changed or not **[M]**.
- Only a piece that frees as much as it takes may use the reserve **[M]**. It has room for paused writes too **[M]**, but past three of them
  commits get `no_space` until one wakes or dies.
- If no hole is long enough, the part after the lowest hole is moved to the reserve and back down, which joins two holes. This is not modelled.

## Compaction and erasure

Page numbers no longer decide the file's size, so no page changes its number, and the tree's mover, ceiling and reserved tail go.

1. Clear the nodes as now. Give each free page a *discarded* entry, in place of an entry of zeros.
2. Checkpoint past those commits, and wait for older snapshots, as now.
3. In pieces, rewrite each group that has more than one part or lies beyond the size that the file needs, into the lowest free blocks. Lower `end`.
4. Write zeros over each free extent, announced as any write is. Wait for extents that others announced, and loans that they held, before step 2.
5. Punch out what lies past `end`, an announced extent at a time **[M]**.
6. Unless `--keep-length` is given, take an exclusive transaction and the fence. Announce *everything* from `end` on **[M]**, recheck, and truncate.

The announcement makes step 6 safe: a checkpointer uses free blocks below it, or waits. The exclusive transaction only makes that wait the one
that promises.md already states. A late write or `fallocate` past `end` lengthens the file, and does no other harm.

## Backups, check and salvage

A **backup** reads through a snapshot, as now. An increment skips, unread, each zone and part whose newest stamp is before `since`. It still reads
the branches and the free list. So it cannot give the digest of the pages that it leaves out. In backup version 2 the header names the base's tag
and position instead, and the *histories* tree below proves that they are in this snapshot's past. A **restore** writes full images, maps and a root.

**`check`** also verifies every seal, and that each block has one owner. **Salvage** tries both copies of the root, then older roots and maps
by their seals, and then loose pages. It reports what it took from anywhere but the current root, since that may be stale.

## The controller

There is one measure of room, and one pure function, in `checkpoint/pace.h`. The checkpointer asks it before each write, and a committer before each commit.

```cpp
struct Load {
  uint64_t cap, window;   // the log's cap less its reserve; min(checkpoint_bytes, cap / 4), 128 MiB by default
  uint64_t backlog;       // from the horizon to the head
  uint64_t in_sweep;      // from the horizon to the target; 0 between sweeps
  double swept;           // the share of the sweep's pages that is done
  Nanos sweep_age;
  bool awaited;           // by checkpoint(), a close or a loan
  uint64_t record_bytes;  // of the asker's last commit
};
struct Pace { bool write; bool full; Nanos delay; Nanos patience; };

Pace pace(const Load& load) {
  const double ahead = load.backlog - (load.in_sweep > 0 ? load.in_sweep : std::min(load.backlog, load.window));
  const double due = std::max(ahead / (0.75 * load.window), load.sweep_age / (20.0 * second));
  const double excess = std::clamp((ahead / load.cap - 0.125 - load.swept / 4) * 8, 0.0, 1.0);
  const bool full = load.backlog >= load.cap;
  const double weight = 1 + load.record_bytes / 4096.0;
  return {.write = load.awaited || full || excess > 0 || (load.in_sweep > 0 ? load.swept <= due : load.backlog >= load.window),
          .full = full,
          .delay = Nanos(std::min(100.0, 10 * weight * excess * excess) * millisecond),
          .patience = Nanos((load.awaited || full ? 4 : 100 - 96 * excess) * millisecond)};
}
```

A sweep that keeps pace ends within three quarters of a window, and delays nobody. One that falls behind goes at full speed, and commits are
admitted in step with its progress, the large ones more slowly. When the log is full they make pieces themselves. A process that cannot
keep a thread, or closes while `write` holds, makes one piece, so short-lived writers get the work done. Unit tests should show that the delay
never falls as `ahead` grows, that it is 0 on pace, and that a simulated disk of any speed settles below the cap. The constants are guesses.

## Migration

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
| a tiny database | Nothing is rounded up past a block. One row is a header, four pages, a map, two roots and the reserve: about 150 KiB. The log starts at 64 KiB |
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

Each step leaves the engine whole, with its tests passing. From step 4 to step 8 both formats run behind one temporary interface, `PageStore`. Only the tests
and the simulator can create format 2, and the simulator draws either. Steps 1 to 3 do not depend on each other.

| | step | adds | changes | deletes | tested by |
|---|---|---|---|---|---|
| 1 | The controller, under format 1, with `swept` from its plan | `checkpoint/pace` | `checkpointer`, `log_keeper`, `commit/committer`, `log/segments`, `pager/stats` | `checkpoint/pacer`, `commit/throttle` | unit tests; the gateway, unchanged |
| 2 | The bytes, as pure code | `store/{seal, bundle, map, root, extents}`, `base/word_mask` | `log/delta` gains ranges and overlays | | round trips, random overlays against whole pages, a fuzz target |
| 3 | Format 1's reader | `format1/{header, log, reader}` | read-only opens that work alone, `ops/raw_pages` | | the fixtures |
| 4 | Reading a root | `store/{page_store, stored_pages, whole_file_writer}` | `read/page_builder`, `files/{file_header, main_reader}`, `ops/{restore, check}` | | restore to format 2 and read it; every mixture of two small files |
| 5 | Pieces and sweeps, with one run, merged each time. Loads use the log | `checkpoint/{piece, sweep, group_writer}` | `log/{reset, appender, recovery}`, `shared/layout`, `attach/*`, `files/marks` | | the simulator, which checks that no write hits a block of a live root; a planted bug for each **[M]** so far |
| 6 | Levels, rewrites, expiry, the reserve and tight pieces | `checkpoint/{merge_policy, room}` | `sweep`, `commit/draft` | | unit tests of the policy; full disks in the simulator; the first timings, fresh and aged |
| 7 | Loans | `store/loans` | `files/direct_pages`, `commit/draft`, `txn/large/load_pages`, `piece` | | the simulator's loads and power cuts |
| 8 | Compaction and salvage; migration | `checkpoint/vacate`, `format1/migrate` | `ops/{compact, scrubber, salvage, raw_pages}` | | the erasure tests; a kill and a power cut at each step of a migration |
| 9 | **The switch.** Docs, and new fixtures | | `attach/*`, `files/{file_match, file_set, side_files}`, `tree/{space, hidden}`, `tools/sim/aims.txt` | `store/page_store`, `checkpoint/{checkpointer, plan, carrier, image_builder}`, `read/retained`, `ops/mover`, `cut_at`, the home | everything, and a wide search |
| 10 | Smaller records, summaries and times | | `log/{record, appender, flusher, scanner, staging}`, `commit/draft`, `read/page_cache` | | the log's fuzz target; bytes for each commit |
| 11 | Histories, and increments that skip | `tree/histories` | `ops/{backup, backup_format, backup_chain}` | | bytes read; parted histories refused |
| 12 | Readers without write access | `attach/lock_pins` | `attach/{open, membership}`, `sweep` | the frozen lock | such a reader in the simulator |
| 13 | Values written once; idle rewrites; small logs | | `tree/value_pages`, `txn/workspace`, `merge_policy`, `log/segments` | | bytes written; aged reads |

Until step 10 format 2 uses format 1's records, with the root reference added to openings and resets, and two more kinds of entry. Time aged reads at
step 6, before anything is deleted: they are the figure most likely to miss.
