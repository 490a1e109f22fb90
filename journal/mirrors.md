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

## A lost sheet of the trays

Checkpoints now go on after both copies of a second leaf or of an index sheet are lost. But an index sheet covers 64 GB, and any page below it may have had a newer version there. So in a smaller file
its loss still makes every page unreadable, as the loss of the map's top does. Sparing the first zone would be wrong if damage had ever put its changes in the tray, and nothing records that.
