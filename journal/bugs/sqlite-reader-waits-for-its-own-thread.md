# A SQLite reader waited for its own thread

A tester, which is a model, found this, and release 0.7.1 has it. A thread's writer took the turn from that thread's reader. Once the reader had ended, each of its plain `BEGIN`s waited 2 s for the writer.

**Cause.** One word said which thread has the turn, and a connection cleared it as it ended, even if it had long lost that turn.

**Fix.** The note names the connection too, and only that one clears it.

**Test.** `sqlite.Locks.AReaderThatLostItsTurnDoesNotWaitForItsOwnThread`. It fails without the fix.

**Cost.** None.
