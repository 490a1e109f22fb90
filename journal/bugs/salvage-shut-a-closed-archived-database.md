# A salvage kept a closed database shut if its log was kept

**Found by** a tester, which is a model. With an archive and no archiver running, every open gave `busy` for as long as `wharf salvage` ran.

**Cause.** A last close that keeps the log leaves the in-use mark winning. Salvage took that for a crash, and held its lock to the end.

**Fix.** Such a close records the files' lengths, which count only beside the in-use mark and the tally that it saw. Salvage now takes those for a clean close. It reads the log under its lock, since an opener writes to the log's end before the header,
and then lets go. A new mark or a checkpoint step voids the lengths before anything that the salvage needs is reused, and it then starts again on the live database.

**Test.** `Salvage.NorDoesOneOfAClosedDatabaseThatKeepsItsLog`, which fails without the fix.
