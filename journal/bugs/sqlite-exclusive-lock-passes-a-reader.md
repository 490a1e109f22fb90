# `BEGIN EXCLUSIVE` passed readers that SQLite's would wait for

**Found by** an independent tester (a model). It passed a query that began before the mode was announced, and every connection in WAL mode.

**Cause.** A lone query took no lock unless it had seen the announcement, and WAL connections took no part.

**Fix.** Such a query flags its snapshot in shared memory, and the writer looks at the flags. WAL mode and the rollback modes refuse each other as on SQLite. See [the design](../sqlite-locks-and-handlers.md#locks).

**Test.** `sqlite.Locks.ARollbackModeExcludesAQueryThatWasRunning…`, and `…WalModeAndTheRollbackModesKeepEachOtherOut…`, which compares with SQLite's own files. It replaces the half of `ARollbackModeReachesAttachedFiles…` that pinned the old behaviour.

**Cost.** Setting a rollback mode beside a connection in WAL mode now fails.
