# Increments exited with 0 and never restored

**Found by** an independent tester (a model). The refused increments were found while fixing that.

**How it showed.** A database came from an archive, or had been a standby. A full backup overlapped a bulk load, and the next increment lacked the load's pages.
A database from an archive could also forget its last epoch. A former standby refused plain increments as those of another database.

**Cause.** Its pages held positions of other files, which lay above its own. Three kinds were compared with its own:

| in the pages | what went wrong |
|---|---|
| the last hidden id | A load's id stood for its starting position, but ids only rise, so the start seemed later than it was |
| the newest epoch's beginning | A restore from an archive took its position from the base alone, so that epoch ended before it began |
| the nonces' positions | The search for a backup's nonce skipped a page that began with another host's item |

**Fix.** A load that cannot have its position as its id takes an odd id, and the next increment then stores every page. A restore starts above the log that it has applied.
An inherited epoch that begins after its end counts as having no beginning, which mends the files that 0.8.0 restored. The search for a nonce compares only positions of the backup's own epoch.
[The journal](../counters.md) has the options.

**Cost.** In such a database, a backup that overlaps large work is followed by one increment of every page. Others pay nothing.

**Test.** `Positions.OfAnotherHost…` (two), `Positions.OfADatabaseFromAnArchive…` and `Positions.ThatEndAnEpoch…`, each seen to fail without its part of the fix.
