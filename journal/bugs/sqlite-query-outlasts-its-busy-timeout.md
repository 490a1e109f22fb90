# A SQLite query on a cut-off host outlasted its busy timeout

A tester of 0.6.0, which is a model, saw one wait for 576 s. A first fix charged each wait to the busy handler, which left 30 s.

**Cause.** The wait for other hosts had the handle's timeout, which is meant for slow disks.

**Fix.** In a cluster, `ClusterWait` asks the busy handler during that wait, and ends it 2 s after the timeout. The header that SQLite reads as it opens a file is only a hint, so that read is local.

**Test.** `sqlite.Faults.AHostThatIsCutOffKeepsToTheBusyTimeout`. It fails without the fix.

**Cost.** A connection with a short timeout no longer waits out a failover.
