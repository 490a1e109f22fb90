# On ext4 with no journal, short sessions lost their files

**Found by** [the independent check of 0.6](power-cut-without-journal-wipes-main-file.md#short-sessions-found-in-06). A tester, which is a model, traced it and wrote `suspected/short-sessions-with-no-journal-lose-their-log`.

**How it showed.** With sixteen databases in short sessions, 6 of the tester's 77 power cuts took a log or a main file.

**Cause.** A file with over four extents keeps them in a block of their own. Inodes share blocks, so another file's sync can store this inode before its new block of extents.

**Fix.** That moment cannot be made safe, but it can come while the file holds nothing. On such a file system, a new log or main file gets five lone blocks past its end, and is synced. They stay, so the extents never move back into the inode.

**The trial** did that to 0.6.0 by `LD_PRELOAD`. In 222 of 223 cuts nothing was lost. After the other, `e2fsck` itself gave up on an inode's checksum, and left the directory unusable.
A first try put the blocks at 1 TiB, and before the main file's first truncation. It lost a main file, and two opens never ended, probably because `e2fsck` had made the log that long.

With the fix as built, three runs of the script lost nothing in 108 cuts. A fourth, after the log's block had moved from the open to the first commit, failed at its 37th cut:
even after `e2fsck`, a main file's name gave `Structure needs cleaning`. That was not traced, and the bug stays open.

**Cost.** One sync for each session that commits, and 24 KiB for each file there. Elsewhere on ext4 such a session reads two entries of `/sys`.

**What is left.** A main file that was copied, shortened or made by an earlier release still has that moment once, and so does any file that outgrows its block of 340 extents.
With `/sys` hidden, nothing is done.

**Test.** `NoJournal.BothFilesOutgrowTheirInodesBeforeTheFirstCommitIsWritten`.
