# A watcher could not catch up, or follow a new table

Also `watcher-cannot-follow-a-new-table`. Found by a tester, which is a model.

- **Seen:** 100,000 commits behind, a watcher saw 2,029 of them in 30 s. A watch of a table that was newer than its position gave `not_found`.
- **Cause:** each call read the whole backlog, and returned its first change. The table was looked up at the old position.
- **Fix:** the log is read in stretches that grow from 1 KiB. A table that exists now is followed from before its creation, which counts as a change.
- **Cost:** the start of a long stretch is read twice.
- **Left:** a leaf at an old position is still found by hops back from its newest copy, so that backlog takes up to 28 s on a busy machine, where it took 12 minutes.
- **Tests:** `Watch.ReadsNoMoreOfABacklogThanItNeeds`, `Watch.FollowsATableThatIsNewerThanItsPosition`.
