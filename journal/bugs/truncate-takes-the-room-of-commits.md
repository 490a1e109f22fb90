# A late truncate took the room that commits had been given

**Found by** a tester (a model): `operator/truncate-takes-the-room-of-commits`. The first fix for [the paused compaction](paused-compact-stops-all-commits.md) caused it.

**How it showed.** A compaction was paused before its truncate while rows were committed, and was killed just after it. Once the disk filled, checkpoints, overwrites and erases all gave `no_space`.

**Cause.** The commits had allocated their room in the part that was cut off. Only the compaction itself allocated it again. A late punch had the same fault, for up to 8 MiB.

**Fix.** Before either call, the compaction names its blocks in a shared word, and then checks that nobody needs them. Such *doubtful* blocks count as no room, and pieces go around them.
A commit allocates as much again beyond a punch. It cannot get beyond a truncate, so it waits. Once the announcement is gone, or its owner is dead, anyone allocates the blocks again if they are needed, and clears the word.
Allocating ahead is skipped meanwhile. A commit that adds pages reads one more shared word.

The simulator's `gaps-on-full-disk` then showed an older fault, in about one seed of 2,000: an allocation that began before a punch was counted after it. It is now made again if the word has changed meanwhile
(`Checkpoints.CountOnNoAllocationThatACompactionHasUndone`).

**Left.** Wharf 0.2.0 does not heed the word, and a new session forgets it. So a hole can stay if the disk fills, and every process then dies, before any commit or checkpoint has followed the kill.

**Tests.** `SmallDiskAndALateCompaction.*` for both calls, and `Compact.NoCommitCountsOnRoomThatItsTruncateWillTake`. The script can no longer reach its truncate, since it has the database open.
