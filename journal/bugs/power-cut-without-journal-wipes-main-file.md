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
