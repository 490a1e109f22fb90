# A prepared checkpoint aborted a waiting write, or skipped an attached file

**Found by** an independent tester (a model). An `INSERT` that met another writer failed with `SQLITE_ABORT_ROLLBACK`.

**Cause.** Prepared statements were expired at each unlock, also between two tries of the running one. And only the file that heard the pragma did that.

**Fix.** Nothing is expired after a refused lock, and every file that the pragma covers notes it.

**Test.** `sqlite.Locks.AWriterThatWaitsIsNotAborted…` and `sqlite.Sql.APreparedCheckpointCoversAnAttachedFile…`.
