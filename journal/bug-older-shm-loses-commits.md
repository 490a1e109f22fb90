# An earlier copy of `-shm` passed for the live one

A tester, which is a model, made the script from a limit that the journal admitted.

**How it showed.** After an earlier copy was written over `-shm` in place, a handle read 0 of 20 rows, and its next commit and close lost all 20.

**Cause.** The salt was the only test, and a copy from the same session has it.

**Fix.** `files/staleness.h`. A handle remembers the highest durable position that it has seen. At most every 50 ms a transaction or commit also reads the log at the head, and the main file's note.
Pieces and the last close always do. That costs about six system calls.

A copy that is put back within those 50 ms, or in the middle of a commit, still overwrote acknowledged commits. So a flush now reads the place that it is about to write, and ends the session if
another intact record has that position (`Idle.AFlushOverwritesNoCommit*`). That costs each flush one small read.

**Left.** Within those 50 ms a read can be stale (`admitted/older-shm-serves-a-stale-row`). A commit passes only if the log changed segments just where the copy ends.

**Tests.** `OlderSharedFile`, `Idle.AHandleThatHasSeenNewerSharedStateNoticesAtOnce`.
