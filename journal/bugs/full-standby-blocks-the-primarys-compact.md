# A full standby blocked the primary's compaction

**Found by** a tester, which is a model, on the code of release 0.7.1.

**How it showed.** A standby had no room for its copy. The primary's log grew to 2.5 GB with `--keep-log 8MB`, and its `compact` gave `busy`.

**Cause.** The primary holds a snapshot and the log for a copy until a minute has passed with no progress. The standby asked again every 10 s, and parts that it had been sent before counted as progress.

**Fix.** The primary lets go of a copy as soon as its standby refuses. The next builds on what has been staged, as after a restart. In case the refusal is lost, only a part beyond all earlier ones counts as progress.

**Test.** `FullDisks.AStandbyWithNoRoomForItsCopyHoldsNoSnapshotOnThePrimary`, which needs the right to mount. No test loses the refusal. In the tester's script the log now stops at 496 MB, as it does with that standby's relay stopped.

**Cost.** After a refusal, the staged pages that have changed meanwhile are sent again.
