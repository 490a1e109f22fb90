# On ext4 with no journal, a power cut took a new base's parts

**Found by** a tester, which is a model, before release 0.7.0.

**How it shows.** `verify` reports that a base lacks its parts, and restores use an older one. It came in two of three runs with pruning, which had 94 cuts, and in none of 57 cuts without.

**Cause.** A fixer, which is a model, traced one failure, at a run's 20th cut. `e2fsck` 1.47.0 itself overwrote the folder of the parts.

1. Removed objects' inodes were still live on the disk, and claimed blocks that a newer object had been given.
2. The group's descriptor was old too, and called the new folder's inode, 215, unused. So the first pass skipped it, and took its block, 3150, for free. `debugfs` shows that inode and both parts' inodes as sound before `e2fsck`.
3. `e2fsck` cloned the blocks that were claimed twice. It then found the folder and started again, and now block 3150 belonged to the newer object as well.
4. It emptied the folder as corrupt, and moved both parts to `lost+found`.

**A trial worked.** By `LD_PRELOAD`, each `close` of a file or folder with no links on that disk first reopened it and called `fsync`, to take away step 1.

| | cuts | that damaged the archive |
|---|--:|--:|
| before the fix, in four runs | 79 | 4 |
| with those syncs, in six runs | 480 | 0 |
| with the fix, in three runs | 793 | 0 |

**Fix.** On this file system alone, `sync_removal` syncs an inode that has lost its last name before it is let go. That covers the objects and folders that an archive removes, and whatever a `PendingFile` replaces or abandons, so backups and restores too.

**Test.** `Archive.OnExt4WithNoJournalLeavesNoRemovedInodeLiveOnTheDisk`.

**Cost.** A sync for each removed object there. Another program's deletions on that disk could still set off the same fault of `e2fsck`, as could an object that the pruning user may not read.
