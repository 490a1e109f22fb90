# Mirrors of the catalogue

[main-file.md](../docs/internals/main-file.md#mirrors) describes the result.

## The problem

One bad block under the root page, the space page or a node of the catalogue stopped every table. [trays.md](trays.md#the-catalogue-is-still-stored-once) lists four cures, none of which had been built.

## The choice

We took its second, whole pages in a sheaf, since the objections had gone or were wrong. A piece can find the pages by walking the catalogue's branches. Release 0.4 knows trays, so it can still open every file:
twelve rounds of puts, checks and a compaction by the two releases in turn gave right answers. Release 0.3 can no longer open a file that this one has written.

A list of copies in the root would have needed a new flag in every file, and new code in `check` and compaction. A sheaf also mends the page when a piece takes it into the line.

A plain sheaf would have slowed every read of the first group, and the loss of a tray's leaf would again have taken the whole database. So a mirror has no stamp, readers pass over it, and it does not count in what its leaf covers.

By arithmetic, a checkpoint that changes the first group writes four to six more blocks. Its time was not measured.

## What went wrong

- The simulator found a sweep that failed with `snapshot_expired`. A mirror is read as of its group's floor, and a page that had been placed later passed for an expired one.
- **An old mirror could roll the catalogue back.** A piece that could not read a tray's leaf changed the line and left the mirror. Once the leaf could be read again, the next piece took that mirror for the newest state.
  Such a piece now voids the leaf's mirrors. The mark is in the digest, since 0.4 applies any mirror that it can read.
- A file grew by some 30 KB, and a test's restore then lacked room for its whole reserve, and so took none. It now takes most.
- The old script of this bug changed every copy of a table's name in the file, mirrors too, so no design could pass it. `Mirrors.OneDamagedBlock…` damages each block in turn.

## A mirror now counts only in the root that vouches for it

Voiding failed in the unsafe direction: a mirror was believed unless a writer had remembered to mark it. Release 0.4.0 does not. We let it add a table while the leaf was zeroed, and put the leaf back.
After one more commit, both 0.4.0 and 0.5.0 had lost that table. The file is now the fixture `missed-by-0.4.db`. Only the last option was built.

| option | verdict |
|---|---|
| A feature flag alone | It keeps 0.4.0 out, but the voiding stays, and a mirror that is already stale is still believed |
| A mirror names the digest or the newest stamp of its line | It cannot be checked when the line is lost, which is one of the cases that it is for |
| The root lists the mirrors | New code in the audit, in compaction and in salvage |
| A count in the root, raised by a writer that misses a leaf | That is voiding again, in a cleaner field |
| **A mirror bears the serial of its root, and each piece renews that** | Chosen. A writer that misses a leaf does nothing, and the mirror lapses. So do all of 0.5's |

It needs the flag too, since 0.4.0 and 0.5.0 would believe a lapsed mirror. So they refuse a file that 0.6 has written, and the way back is a backup, which 0.5.0 restored in 6 of 6 trials.

**The cost.** Every piece now writes the first tray's leaf: two blocks, and two more for each level above it, in the row of its other sheets. Its time was not measured. The reserve of a file with several trays has room for one more such path.

**What stays of the old way.** A leaf that 0.5.0 voided may list real changes, so its reference must still be read (`voided-by-0.5.db`). And until 0.6 first writes such a file, a reader uses its mirrors for a damaged page, as 0.5.0 does.
One of those can be stale only if 0.4.0's last checkpoint missed both copies of the leaf, and a page of the catalogue has gone bad as well. To refuse them would lose every table of a 0.5 file with one bad block.
A fixer, which is a model, later reproduced it: with either of 2 of that fixture's 1,647 blocks spoilt, a table is missing. The script is `upgrade/stale-mirror-of-0.5-hides-a-table`. Two cures were weighed, and neither was built.
A part's newest stamp covers all its pages, so it would refuse sound mirrors too. To compare the other mirrored pages with their line shows nothing if only the damaged one had changed, or if the line is lost.

**What it turned up.**

- The larger reserve made `GetsThatRoomFromARestoredFile` fail in 2 of 71 runs. A restore took its reserve while the file that it replaced still held the room. It now takes the rest afterwards.
- A checkpoint did record `read.damaged` on a sound file, when the catalogue grew into pages that a load had just placed. It asks for pages that need not exist yet, so those reads now record nothing.
- The simulator now makes a piece miss a leaf of mirrors on purpose. It catches each of three planted bugs within 6 seeds.

## A lost sheet of the trays

Checkpoints now go on after both copies of a second leaf or of an index sheet are lost. But an index sheet covers 64 GB, and any page below it may have had a newer version there. So in a smaller file
its loss still makes every page unreadable, as the loss of the map's top does. Sparing the first zone would be wrong if damage had ever put its changes in the tray, and nothing records that.
