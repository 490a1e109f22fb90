# A reader in a rollback mode held its lock on an old snapshot

**Found by** an independent tester (a model), who paused the reader. Under its lock it did not see a commit that had returned.

**Cause.** A query takes its tentative turn, and that turn's snapshot, before the read lock. If it was paused between them, a writer took the turn away and committed.

**Fix.** Once it has the lock, a query that has lost its turn takes a new snapshot.

**Test.** `sqlite.Locks.AReaderThatLosesItsTurnBeforeItsLockSeesWhatWasCommittedMeanwhile`.

**Cost.** One load from shared memory for each turn.
