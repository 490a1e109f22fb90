# A recovery read a small file's room to grow twice

Found by `Idle.ADatabaseOfOneRowTakesLittleDiskAndItsRecoveryReadsLittle`, which failed every time on ext4. CI keeps its files in memory, where nothing is compared. A model traced it.

**Cause.** An open after a crash [compares the cache with the disk](../fresh-copies.md). It asked what was cached in steps of 4 MiB, so one cached page made it read all of a small file, through the cache and then past it. Of a database of one row, 24 KB were written and 352 KB were room. That took 754 KB of the 1,477 that the recovery read. No data was at risk.

**Fix.** The end of the range is left out if the cache has no page of it and it is also a hole. The comparison now reads 49 KB there.
Either sign alone would weaken the guard. `mincore` does not show a page that was written only in part, and a file system may report a hole where it failed to store a cached page.

**Test.** The same one, with `TMPDIR` on ext4.
