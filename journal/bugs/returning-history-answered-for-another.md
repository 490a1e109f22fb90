# A history that came back answered for another's time

**Found by** a new test that writes, archives, puts back and restores at random.

**How it showed.** Files whose last commit ended one of the archive's histories were put back. A restore to a time when another history had been in use, but that its log did not cover, gave their rows.

**Cause.** A commit was dated anew only if the archive might hold its successors.

**Fix.** Any other history's use in between counts. Since two copies may also have been in use at once, a restore treats such a time as ambiguous, and takes neither's rows.

**Test.** `Seeds/Wanderer.IsNeverRestoredToOtherRows`, of which 11 seeds in 200 failed. A first fix without the second part gave one copy's rows for a time when two were in use, which an older test caught.

**Cost.** If an archiver is down while a copy's runs, its database's idle time then can be restored only by its point.
