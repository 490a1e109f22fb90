# A recovery that replayed nothing forgot its history

**Found by** the simulator, with seed 2023442158 at commit 61d48a77: one run in 11.9 million. It came with [the cure for crash loops](a-crash-loop-passes-a-kept-logs-cap.md), which no release had yet.

**Cause.** A recovery learns the last commit's number, and a node's record, from the records that it replays. There had always been one after the horizon: the checkpoint's own. I overlooked that when I let a lone checkpoint
raise a kept log's horizon to its very end. In that seed the disk failed to store the header that named this horizon. The next recovery saw the header, lost it to an eviction, and replayed nothing. It took the node for a plain
database and closed it as one, so the cluster never elected a primary. With an archive instead of a cluster, the ticket of a durable commit was called lost.

**Fix.** Such a recovery reads the records before the horizon, for those two facts only.

**Test.** `sim.regression.ARecoveryThatReplaysNothingKeepsItsHistory`.
