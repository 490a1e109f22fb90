# On ext4 with no journal, short sessions lost their files

**Found by** [the independent check of 0.6](power-cut-without-journal-wipes-main-file.md#short-sessions-found-in-06). A tester, which is a model, traced it and wrote `suspected/short-sessions-with-no-journal-lose-their-log`.

**How it showed.** With sixteen databases in short sessions, 6 of the tester's 77 power cuts took a log or a main file.

**Cause.** A file with over four extents keeps them in a block of their own. Inodes share blocks, so another file's sync can store this inode before its new block of extents.

**Fix.** That moment cannot be made safe, but it can come while the file holds nothing. On such a file system, a new log or main file gets five lone blocks past its end, and is synced. They stay, so the extents never move back into the inode.

**The trial** did that to 0.6.0 by `LD_PRELOAD`. In 222 of 223 cuts nothing was lost. After the other, `e2fsck` itself gave up on an inode's checksum, and left the directory unusable.
A first try put the blocks at 1 TiB, and before the main file's first truncation. It lost a main file, and two opens never ended, probably because `e2fsck` had made the log that long.

With the fix as built, three runs of the script lost nothing in 108 cuts. A fourth, after the log's block had moved from the open to the first commit, failed at its 37th cut:
even after `e2fsck`, a main file's name gave `Structure needs cleaning`. The bug [stays open](#still-open-directories-and-inodes).

**Cost.** One sync for each session that commits, and 24 KiB for each file there. Elsewhere on ext4 such a session reads two entries of `/sys`.

**What is left.** A main file that was copied, shortened or made by an earlier release still has that moment once, and so does any file that outgrows its block of 340 extents.
With `/sys` hidden, nothing is done.

**Test.** `NoJournal.BothFilesOutgrowTheirInodesBeforeTheFirstCommitIsWritten`.

## Still open: directories and inodes

A fixer, which is a model, ran the script for 810 more cuts, on two builds that both have 3b222687. It kept the disk's first 8 MiB from before each `e2fsck` (1.47.0). Two cuts failed, and in neither did `e2fsck` name an extent.

| what showed | the trace |
|---|---|
| Ten main files' names gave `Bad message` | `e2fsck` had aborted, with `Inode checksum does not match inode while reading inode 631 in check_filetype`, and a second, read-only run aborted too. By `debugfs`, that was the only bad inode from 590 to 640, and the two main files' inodes that were looked at were sound. The group's descriptor still called all inodes from 592 on unused, so pass 1 skipped the bad one, and pass 2 gave up on it. An inode lies within one sector, so this was no tear. Probably its block was written while the kernel was changing it |
| A log was missing, and the open was refused | The directory's block was torn: a name turned to zeros, and the entry at offset 520, just past the first sector, was corrupt. `e2fsck` salvaged the block, and moved 19 files to `lost+found`, of which seven had a log's size |

The image of the 37th cut was not kept, and its exact error did not come again. It resembles the first of these, since a name could not be resolved after `e2fsck`.

**Nothing points to 3b222687,** which moved the log's block from the open to the first commit. That block is still synced before the main file is marked as needing the log. And the trial, which came before that commit, met the same abort once.
The rates were not compared, since at one cut in 400 that would take thousands.

**Syncing each unlinked file has no target here.** The log gets that already, which leaves the note. Another 125 cuts of 0.7.0 lost nothing, and `e2fsck`'s reports were kept. In two, the directory's block failed its checksum.
In one, a stale inode claimed blocks of live files, and at 4 MB it was no note.

**No cure was found.** Both faults are in blocks that the file system shares between files, and any program that makes a file in that folder rewrites them.

| considered | why not |
|---|---|
| `syncfs` after each new file, to store the descriptor | Each session would wait for all other programs' writes. A cut just before it does the same harm, and it does nothing for a torn directory |
| Keep the side files between sessions | It was tried, and still lost: see below |
| Refuse that file system | It would stop programs that work there today |

**Keeping the log was built as a trial, and is no cure.** The last close emptied the log, and the next first opener used it again. A second variant kept the note too. The script ran on all three side by side, for 22 minutes.

| kept between sessions | power cuts | cuts that cost a database | of those, `e2fsck` aborted | or the directory was torn |
|---|--:|--:|--:|--:|
| nothing | 2,105 | 4 | 2 | 2 |
| the log | 2,060 | 2 | 1 | 1 |
| the log and the note | 2,054 | 2 | 2 | 0 |

Those are too few to show a lower rate. Each session still made its door, which is a socket and cannot be bound again. One run of the last variant also ended early, with an open that found no space, which was not traced.
On such a file system, keeping the log failed 60 of the 678 tests of operations that ran in five minutes, all of which pass there without it. Many only expect a closed database to be one file. But tests of the log's access list failed too, and a salvage refused its target's name. The trial was dropped.

**Script.** `tests/known_issues/run suspected/short-sessions-with-no-journal-lose-their-log`. It depends on chance, so a pass proves nothing.
