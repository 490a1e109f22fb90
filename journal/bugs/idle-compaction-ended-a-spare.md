# A command that committed nothing ended a spare

A tester, which is a model, found this in 0.7.0. After `wharf compact`, `archive base` or `feed disable` on a restored spare, its source's next increment was refused, though nothing had been committed.

**Cause.** A restore took a file for a spare only if it had never been marked as in use.

**Fix.** A closed file that is on its own is also a spare if its history still ends at or before the backup's position. Its own commits lie millions of generations later. The header is read again once others are locked out. A compaction that moves pages commits, and still ends a spare.

**Test.** `BackupOrder.ASpareEndsOnlyWithACommit`, which fails without the fix.

**Cost.** None. A spare that crashed must be opened and closed first.

**Still open.** `archive base` leaves the file marked as in use, with its log, so its header cannot show that nothing was committed. A restore would have to recover that log first. The script is `operator/archived-base-ends-a-spare`.
