# An onlooker's snapshot mixed two histories

Found by an independent tester, which is a model.

**How it showed.** The service was stopped, a closed copy was put back with `cp`, and ten short sessions ran on it. A report that had kept its snapshot read the 20 rows of one transaction as 11 new and 9 old, with no error.

**Cause.** An onlooker took any header with a higher floor and root serial for a later one of its own history. The copy's history passes both after a few sessions.

**Fix.** An onlooker now has the tripwire that other handles have, which shows any copier that truncates. For one that writes in place, `HistoryGuard` goes by the epochs. A new snapshot must have the last commit that the handle has shown. An open one reads its epoch again, past the cache, after any read during which the root or the session changed.

**Not chosen.** To check the lineage before a root is installed, the follower would have to read a tree of a root that it has not installed, and that a checkpoint may be reusing. To expire snapshots at each unseen session would end every long report beside short-lived writers.

**Cost.** One more system call in each look. Each snapshot reads the first page, as nearly all did anyway, and builds it again once for each checkpoint step that it meets.

**Left.** A *live* copy of the snapshot's own session, written in place, has the same epoch. That is [a limit](../limits.md#a-plain-copy-of-a-live-database-is-put-back-over-it) for all handles.

**Tests.** `OnlookerOfACopy.*` and `Onlooker.MixesNoPageOfALiveCopyIntoAnOpenSnapshot`. All five fail without the fix.
