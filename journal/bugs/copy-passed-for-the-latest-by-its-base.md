# A copy passed for the latest by the date of its base

**Found by** a reviewer, which is a model, as it looked for [a cure of two refusals](latest-stays-ambiguous.md). Release 0.6 has it too.

**How it showed.** A staging copy was restored and written. The live database then made and archived more commits. After one `wharf archive base` of the copy to the same place,
a restore with no `--until` gave the copy's rows, and `prune --keep 0s` removed the live history. The guide promises a refusal.

**Cause.** A database that keeps no log does not know when its last commit was made, so its first base has the time at which it was taken. That passed for the time of the commit.
A copy with more commits than the live database also seemed to follow it across a gap.

**Fix.** A restore notes its time in 24 bytes of the header that were zeros, and an archiver stores those as the body of the database's name. No commit of that database can be earlier.
A base takes over only if that time is after the other history's end. The note also has the first own commit's number, if the restore replaced the database that the backup came from.
That cures the refusal after a very old backup was restored and written once.

**Test.** `Copies.OneThatWasWrittenBesideTheDatabase…` and `Copies.ABackupFromBeforeTheArchive…`, both seen to fail without the fix. No tester has tried this fix.

**Cost.** One more listing where an archive has several ends, and two reads for each end if it has several databases. Files that were restored while the old archiver still ran,
or by an older release, or put back with no kept log, take over only with a commit after their first base.

**Left.** As the guide says, any copy takes over if it commits, and archives that, after the other's archiver last ran.

A plain copy with no note and no kept log also passed for the latest, if it had more commits than the live database. That has [a fix of its own](plain-copy-passed-for-the-latest.md).
