# A SQLite checkpoint shut a lagging primary

**Found by** an independent tester (a model). With the relay down, the connection then failed until every standby had answered.

**Cause.** A checkpoint closes the handle and opens another, and a primary's last close makes it ask the other hosts again.

**Fix.** A member's checkpoint is busy before anything is closed, since its file always needs its log.

**Test.** `sqlite.Faults.ACheckpointDoesNotCloseAClustersMember`.
