# A restore gave another history's rows

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** A restore of the latest commit gave the rows of a copy, of an old host or of an undone history. After a copy was put back, a pruned time gave that copy's rows. With a standby's clock 5 s ahead, a restore to `now` lacked commits.

**Cause.** The latest commit was the end with the highest serial, which an idle archiver kept raising and a restarted one could reuse. A copy claimed to have stood still since its last commit. A standby dated its reach by its own clock.

**Fix.** `latest_among` decides which ends could be the latest, and several are refused. An archiver lists the archive at each start. A copy that was put back claims no time before its archiver began. A standby's reach is at most the last commit's time plus what has passed since it saw that. False claims that an earlier release has stored remain.

**Test.** `Copies.*` and `ForkedHistories.*`. The standby's clock was checked only with the tester's script.

**Cost.** A restore may ask for a point. A standby's reach is up to a round behind, or more if it starts while nothing is committed.
