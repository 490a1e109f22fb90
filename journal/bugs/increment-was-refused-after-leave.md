# An increment was refused after a time in a cluster

**Found by** a tester, which is a model, on the programs of release 0.7.0.

**How it showed.** After a backup, `cluster init` and `cluster leave`, an increment was refused as another database's.

**Cause.** A cluster's first commit lists the epoch before it with no positions, so no backup could be placed in that epoch.

**Fix.** If a history has such an epoch, a base that it cannot place asks for every page, as it does where epochs were forgotten.

**Test.** `BackupOrder.AnIncrementFollowsTheLastBackupBeforeATimeInACluster`.

**Cost.** An older copy of such a database also stores every page, where it was refused.
