# Open: an increment is refused after a time in a cluster

**Found by** a tester, which is a model, on the programs of release 0.7.0.

**How it shows.** After a backup, `cluster init` and `cluster leave`, an increment is refused as another database's.

**Cause.** A cluster's first commit lists the epoch before it with no positions, so no backup can be placed in that epoch.

**Tried and undone.** In a history with such an epoch, any base that could not be placed asked for every page. Another tester showed that an older copy of that database was then no longer refused,
and [its increment took a spare back](increment-of-every-page-took-a-spare-back.md). What is left to try is to keep that epoch's positions.

**Script.** `tests/known_issues/run operator/increment-is-refused-after-leaving-a-cluster`.
