# A restored or copied database had no reserve, and a power cut could undo one

**Found by** testers (models): `core/copied-database-has-no-reserve` and `admitted/power-cut-undoes-the-reserve`. When the disk then filled, overwrites and checkpoints stopped.

**Cause.** Room was allocated only by a commit that created a page, and was never synced. A session took every block below the root's end for allocated.

**Fix.** A handle's first commit allocates the reserve if nobody in the session has, and fills the holes of a sparse file. If the disk is too full for that, the
commit goes on, since erasing must stay possible. Allocations [are synced](power-cut-without-journal-wipes-main-file.md). It costs each session that commits one more sync.

**Tests.** `SmallDisk.ThatFillsAfterARestoreTakesOverwrites` and `ThatFillsAfterASparseCopyTakesOverwrites`. The simulator no longer excuses a checkpoint without room after a power cut.

## A restored file that had no commit before its disk filled

**Found by** a tester (a model), as a lead, and repeated by a fixer. With no free pages in the file, `wharf del` and `drop` gave `outcome_unknown`, and `compact` gave `no_space`. A standby is in that state all its life.

**Cause.** With the log in memory a commit must rewrite its groups at once, and such a file had room only for a root.

**Fix.** A restore or an upgrade allocates the reserve before the file gets its name, if the disk has twice that much room. With less it goes without, so that no restore fails that worked before.
The file is longer by what its first commit would have added: about 1.3 MiB and a 64th of its size, up to 64 MiB. A sparse copy still has no reserve until its first commit, since no code of Wharf's runs as it is made.

**Test.** `command.restored_and_full`.
