# A watcher missed a change that the same `update_many` undid

A tester of 0.6.0, which is a model, found this.

**Cause.** A batch is one record, and a watcher compares the rows at a record's two ends.

**Fix.** A member that may give a row the value that it had before the batch starts a new batch. To report every batch as `possible` would have woken watchers for their neighbours' keys.

**Test.** `api.Batches.AWatcherHearsOfAChangeThatALaterOneUndoes`. It fails without the fix.

**Cost.** One more look-up for each key that a batch writes, and shorter batches where rows come and go.
