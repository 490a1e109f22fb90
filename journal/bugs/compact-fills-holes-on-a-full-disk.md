# On a full disk, compaction failed at a hole

**Found by** a fixer (a model), with a load on disks that fill, and a demand for a compaction after each run.

**Cause.** Compaction writes zeros over the free blocks that it keeps. In a file that an earlier one has left long, some may be holes, and writing those gave `no_space`.

**Fix.** Blocks that cannot be written for lack of space are read, and passed over if they hold only zeros.

**Test.** `SmallDisk.ThatIsFullIsCompactedThoughAFreeBlockIsAHole`.
