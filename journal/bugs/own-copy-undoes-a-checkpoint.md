# A live file's own copy undid a checkpoint's first writes

**Found by** [the independent check of 0.6](../independent-check-of-0.6.md). It copied a live main file and put the copy back a moment later. In about one round of fifty, commits went on being confirmed,
and the next open found pages missing. A script that pauses the checkpoint shows it every time, on 0.5.0 too.

**Cause.** A copy from since the newest root has the session's header and that root, so it passes for the session's own file. As a rule it is as good. But in the middle of a checkpoint it takes away
the pages that the piece has written so far. The piece then published its root, and the log was reset.

**Fix.** After each write, a piece reads back the first 64 bytes of its write before. If they are gone, the piece is made again, and nothing fails. That is one read from the page cache for each write, and was not timed.
Two other ways were weighed and not built. A look before the write would miss a copy that is made during a pause between the two. Marking the session as overwritten would stop it for good when a failed write-back is the cause.

[A copy that is *taken* during a checkpoint](copy-from-a-checkpoint-passes.md) needed another fix.

**Test.** `Overwriting.ACopyOfTheSameSessionThatUndoesACheckpointsFirstWritesLosesNothing`. The simulator reaches the new step after failed write-backs, and has no planted bug for it.
