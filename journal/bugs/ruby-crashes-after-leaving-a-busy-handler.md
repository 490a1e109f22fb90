# Ruby crashed after a timeout or a fiber had left its busy handler

**Found by** an independent tester (a model). Later calls ended in a segmentation fault, or gave up at once.

**Cause.** The handler ran inside the engine's wait, with thread-local pointers to that stack, and a place in the line.

**Fix.** A program's own handler is called between tries, from a frame that owns nothing. On rows, Ruby's exception is put off until the statement has ended. See [the design](../sqlite-locks-and-handlers.md#busy-handlers).

**Test.** `sqlite.ruby_handlers` and `sqlite_rows.ruby`. Four tests of the line used a handler to hold a waiter in its place. They now do the same from the sleep of a busy timeout.

**Cost.** Such a connection loses its place when one holder keeps the turn for over 0.1 s.
