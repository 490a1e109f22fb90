# On ext4 with no journal, a power cut wiped the main file

**Found by** a tester (a model): `core/power-cut-without-journal-wipes-main-file`. After 500 commits and a cut, `e2fsck` cleared the main file's inode.

**Cause.** Commits lengthened the main file and nobody synced it. Past four extents, ext4 moves them to a new block, which stayed in memory for 30 s. Meanwhile each flush of
the log stored the block that holds both files' inodes.

**Fix.** An allocation is synced before it counts, and once the file has grown it takes a 64th more each time, or a quarter of what it has grown by in the session. With the 64th alone, a load of 73 MB made 200 syncs. The first write to an allocated block splits extents too, so a
checkpoint that has written past the old end syncs before it rests. A commit that must grow the file, deferred or not, now waits for that sync; the background thread usually grows it first.

**What is left** is the time of one sync, or of one piece that does not rest, in which another process may flush the log. No order of calls closes that, since the file system stores an inode before the block that it leads to.
So SQLite was run under the same cuts: a new database each time, four writers of 1 or 20 KB rows, and a cut within 2 s.

| engine | cuts | that lost commits or the database |
|---|--:|--:|
| 0.2.0 | 57 | 14 |
| this fix | 406 | 1 |
| SQLite 3.40, WAL, `synchronous=FULL` | 304 | 4 |

In that one, the log was gone after `e2fsck`, 61 commits in, and the open was refused. Three of SQLite's opened with commits missing.

**Tests.** `Growth.IsSyncedBeforeTheCommitThatNeedsItIsOrdered` and `Growth.IsSyncedBeforeACheckpointRests`.

That one cut has no script, and is marked † in the README: it takes hundreds of cuts to show once.

## Short sessions, found in 0.6

[The independent check](../independent-check-of-0.6.md) put seven databases in one directory, and opened and closed each without a pause. One would not open after the first few cuts, on 0.5.0 too.

**Cause.** `e2fsck` showed it. A deleted log's inode stayed on the disk as it had been. It still claimed blocks that live files had since been given, so `e2fsck` deleted those files. And a new note
that had been given its number came back as that log, and was refused as a stranger's file. A reviewer also saw that the last close never synced the spare.

| sessions of one to four commits, and a cut within 0.5 s | cuts | after which a database was refused or had lost commits |
|---|--:|--:|
| one database, before the fix | 83 | 0 |
| seven, on 0.5.0 | 41 | 9 |
| seven, before the fix | 42 | 15 |
| the same with a journal | 41 | 0 |
| with two syncs for every unlink, by `LD_PRELOAD` | 40 | 3 |
| with a sync of the spare alone | 43 | 14 |
| with a sync of the emptied log alone | 132 | 11 |
| with both, as a trial | 127 | 4 |
| **with both, as released** | 184 | 8 |
| seven of SQLite, WAL, `synchronous=FULL` | 62 | 2 |
| seven plain files that are appended to, each with a short-lived side file | 70 | 0 |

**Fix.** Both syncs. A short session now makes ten syncs where it made nine, and one more if its close had to allocate. On a crowded machine the difference in time was lost in the noise.
Most of the gain is in the refused notes, which lost nothing: they were 13 of the 19 failed databases before the fix. The spare's sync rests on less: a main file was wiped twice in 132 cuts without it, and never in 311 with it.

**What is left** is a log that is missing or is another database's, and the open is then refused. That was not traced. The file system frees blocks before any sync can record it, and it did the same once in 75 cuts beside another program's deletions, with every unlink of ours synced.

**Tests.** `Growth.FindsTheBlocksOfADeletedLogDurablyFree` and `Growth.OfTheSpareIsSyncedBeforeTheLastCloseReturns`.
