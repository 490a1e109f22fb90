# A forked worker could not use the drop-in's inherited read transaction

**Found by** a tester (a model): `drop-in-forked-worker-cannot-read`.

**How it showed.** A data loader began one read transaction and forked workers. Their reads gave `EINVAL`, where LMDB gives the rows.

**Cause.** A snapshot belongs to the process that took it.

**Fix.** At its first use the child takes a snapshot of its own, of the same file, and goes on if that has the same position. Cursors keep their places, as after a renewal.

**Left.** If the log has moved on, it is still `EINVAL`. The engine cannot take a snapshot in the past, and the parent may end its own at any time.

**Tests.** `DropInFork.*`.
