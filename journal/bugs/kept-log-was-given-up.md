# The kept log was given up while an archive needed it

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** An archive had a gap after `archive base` had lowered `--keep-log`, or after a compaction beside a status that was stale, empty or lost to a power cut. A paused archiver undid `archive forget`.

**Cause.** Each program set the size anew. A status was never synced, counted as absent if it could not be read, and was compared by its commit's number alone.

**Fix.** `need_for_log` answers for all archives. It compares digests, and an unreadable status is behind. A status is synced before the first round. Only an explicit size lowers the kept log. An archiver locks its status, and `forget` is refused meanwhile.

**Test.** `Archive.ABaseLeavesTheSizeOfTheKeptLog`, `WhoseStatusCannotBeReadCountsAsBehind` and `IsNotForgottenWhileItsArchiverLives`. The power cut and the stale status were checked only with the testers' scripts.

**Cost.** Two syncs at an archiver's start. A status from an earlier release counts as behind until it is written again.
