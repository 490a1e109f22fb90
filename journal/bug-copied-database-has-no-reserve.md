# A restored or copied database had no reserve, and a power cut could undo one

**Found by** testers (models): `core/copied-database-has-no-reserve` and `admitted/power-cut-undoes-the-reserve`. When the disk then filled, overwrites and checkpoints stopped.

**Cause.** Room was allocated only by a commit that created a page, and was never synced. A session took every block below the root's end for allocated.

**Fix.** A handle's first commit allocates the reserve if nobody in the session has, and fills the holes of a sparse file. If the disk is too full for that, the
commit goes on, since erasing must stay possible. Allocations [are synced](bug-power-cut-without-journal-wipes-main-file.md). It costs each session that commits one more sync.

**Tests.** `SmallDisk.ThatFillsAfterARestoreTakesOverwrites` and `ThatFillsAfterASparseCopyTakesOverwrites`. The simulator no longer excuses a checkpoint without room after a power cut.
