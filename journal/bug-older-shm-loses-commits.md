# An earlier copy of `-shm` passed for the live one

A tester, which is a model, made the script from a limit that the journal admitted.

**How it showed.** After an earlier copy was written over `-shm` in place, a handle read 0 of 20 rows, and its next commit and close lost all 20.

**Cause.** The salt was the only test, and a copy from the same session has it.

**Fix.** `files/staleness.h`. A handle remembers the highest durable position that it has seen. At most every 50 ms a transaction or commit also reads the log at the head, and the main file's note.
Pieces and the last close always do. That costs about six system calls.

**Left.** A copy that is both made and put back within 50 ms of a handle's last look, or put back in the middle of a commit.

**Tests.** `OlderSharedFile`, `Idle.AHandleThatHasSeenNewerSharedStateNoticesAtOnce`.
