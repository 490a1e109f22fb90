# A host that was replaced or behind answered with old rows

**Found by** testers, which are models, with scripts against release 0.6.0.

**How it showed.** After a failover, `begin`, `begin_exclusive`, `update_many`, SQLite and the LMDB drop-in read old rows on the old primary. A backup of an old disk replaced a newer one. An onlooker's latest snapshot was stale after a demotion, and an ordinary one lacked what an onlooker had seen.

**Cause.** Each reader decided for itself whether to ask the cluster. Only snapshots and empty commits did, and only with a quorum.

**Fix.** Snapshots, backups and transactions pin through `pin_latest`. An `update` proves its reads afterwards, in `Workspace::check_was_latest`. A member of a batch that precedes its first write gets that write's ticket. Where no relay confirms commits, `Freshness::latest` waits for all that is ordered.

A later tester found that `table_sizes` still read locally. It now takes a plain snapshot.

**Test.** `Nodes.NothingVouchesForAReadOnAPrimaryThatMayHaveBeenReplaced`. It was not run without the fix. The testers' scripts pass with it. The onlookers' two cases have no test of their own.

**Cost.** One round trip for each `begin` and `begin_exclusive` on a quorum, and for each backup and plain snapshot on any standby. Those give `busy` while the host is cut off.
