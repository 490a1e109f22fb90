# An increment was refused after a time in a cluster

**Found by** a tester, which is a model, on the programs of release 0.7.0.

**How it showed.** After a backup, `cluster init` and `cluster leave`, an increment was refused as another database's.

**Cause.** A cluster's first commit listed the epoch before it with no positions, so no backup could be placed in that epoch.

**Tried and undone.** In a history with such an epoch, any base that could not be placed asked for every page. Another tester showed that an older copy of that database was then no longer refused,
and [its increment took a spare back](increment-of-every-page-took-a-spare-back.md).

**Fix.** That epoch's row keeps its end, and a base up to there asks for every page, as one from any earlier epoch does. An older copy is still refused.
The row's span is empty, and lies just past that end. With the true span, release 0.6 would trust the base's position on another host, and [leave out pages](increment-after-leave-lacks-commits.md).

The fixer, a model, also saw that a lookup of such an old commit gave the first host's position as confirmed. By reading, a forked child could then take a deferred commit for durable. That position is now no later than this host's own.

**Tests.** `BackupOrder.AChainGoesOnAfterATimeInAClusterButNotFromAnOlderCopy`, and the last lines of `BackupOrder.AnIncrementOnAnotherHostsBackup…`. Both were seen to fail without the fix.

**Cost.** None. If an earlier release founded the cluster, the end is not known, and the refusal stays.

**Script.** `standbys/increment-from-before-an-old-cluster-is-refused`.
