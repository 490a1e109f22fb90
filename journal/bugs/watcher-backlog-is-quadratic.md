# A watcher could not catch up, or follow a new table

Also `watcher-cannot-follow-a-new-table`. Found by a tester, which is a model.

- **Seen:** 100,000 commits behind, a watcher saw 2,029 of them in 30 s. A watch of a table that was newer than its position gave `not_found`.
- **Cause:** each call read the whole backlog, and returned its first change. The table was looked up at the old position.
- **Fix:** the log is read in stretches that grow from 1 KiB. A table that exists now is followed from before its creation, which counts as a change.
- **Cost:** the start of a long stretch is read twice.
- **A second cause:** each call found the leaf at its old position by hops back from the newest entry, so that backlog still took up to 28 s.
- **Its fix:** a lane notes every eighth hop of a long walk, and starts later walks at the nearest note. Any durable entry of a page leads to all before it, so the result is the same.
  The backlog takes 1.6 s. Old snapshots read the same way, and gain too. It costs 48 bytes for each 264 changes passed, which a lane keeps until its first long walk after a reset.
- **Tests:** `Watch.ReadsNoMoreOfABacklogThanItNeeds`, `Watch.FollowsABacklogOfOneLeafInLinearTime`, `Watch.FollowsATableThatIsNewerThanItsPosition`.
