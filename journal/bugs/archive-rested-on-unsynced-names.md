# An archive rested on what was not yet durable

**Found by** models: the first two by reading, and the third by a tester.

**How it showed.** Beside `cluster init`, an archiver began before the log's opening was durable. On ext4 with no journal, a removed object's inode could be reused before its removal was synced. Also, a neighbouring database called `DB-archive-jan` kept the archiver of `DB` from starting.

**Cause.** An archiver synced only a lone database's log. Removal freed the inode at once. Every file with a status's prefix was opened.

**Fix.** It syncs a member's log too, holds each inode until the folder is synced, and takes only a status's exact name.

**Test.** `Nodes.AnArchiverBeginsOnlyOnceARelaysOpeningIsDurable` and `Archive.TakesNoFileOfANeighbourForAStatus`. The reuse of an inode within that window was never reproduced, and has no test.

**Cost.** Pruning a folder syncs once for every 128 objects.
