# SQLite's onlooker was locked out with no cause

A tester, which is a model, ran `sqlite3` as a user who may only read, on a healthy quorum. Every query gave "database is locked", and nothing was printed.

**Cause.** An onlooker cannot ask the cluster, so its snapshots give `busy`. The library takes `busy` for another connection's lock, which needs no word.

**Fix.** No such lock holds up a snapshot, so a connection prints the first `busy` that one gives. On a cluster's host it also names `WHARF_LOCAL_READS=1`.

**Test.** `Faults.AnOnlookerOnAClustersHostIsToldOnceWhyItCannotRead`, which fails on 0.7.2. The fix costs one line for each such connection.
