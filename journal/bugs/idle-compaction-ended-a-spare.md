# A command that committed nothing ended a spare

A tester, which is a model, found this in 0.7.0. After `wharf compact`, `archive base` or `feed disable` on a restored spare, its source's next increment was refused, though nothing had been committed.

**Cause.** A restore took a file for a spare only if it had never been marked as in use.

**Fix.** A closed file that is on its own is also a spare if its history still ends at or before the backup's position. Its own commits lie millions of generations later. The header is read again once others are locked out. A compaction that moves pages commits, and still ends a spare.

**Test.** `BackupOrder.ASpareEndsOnlyWithACommit`, which fails without the fix.

**Cost.** None.

## After `archive base`

That leaves the file marked as in use, with its log, so its header shows only the commits of earlier sessions.

**Fix.** The restore reads the root page from the files as a salvage would, and changes nothing. Each session's first commit stamps that page. The file is a spare if the stamp is no later than its backup, and the reading met no doubt.

**Test.** `Copies.ASpareThatGaveABaseEndsOnlyWithACommit`, seen to fail without the fix.

**Cost.** A restore over a restored file that needs its log, and whose header shows no commit, reads that log up to three times. With no log, it reads the whole file. Each increment gives the spare a new identity, so an archive that the spare began refuses it afterwards.

**Left at first, and no longer listed since 0.9.0.** That refusal had the script `archive/archive-of-a-spare-refuses-it-after-an-increment`. The spare's two identities share only their source. To admit by that would let any other restored copy into the archive, so it was not built.
