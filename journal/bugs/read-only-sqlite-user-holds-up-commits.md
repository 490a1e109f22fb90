# A SQLite user who could only read held up commits

**Found by** an independent tester (a model). `PRAGMA journal_mode=DELETE` and an open transaction sufficed.

**Cause.** The locks of the rollback modes need no write access.

**Fix.** A read-only connection of a user who may not write the file looks at others' locks, and takes none.

**Test.** `sqlite.Locks.AUserWhoMayOnlyReadHoldsUpNoCommit`.

**Cost.** `BEGIN EXCLUSIVE` does not wait for such a user.
