# Transactions over two SQLite files, in one order, were refused

**Found by** an independent tester (a model), before the release. Up to 7% failed as locked beside three writers of the second file.

**Cause.** After [the cure of a deadlock](two-sqlite-files-deadlock.md), the second file's query only polled for 10 ms, and so lost to that file's line.

**Fix.** It joins the line for 0.1 s. See [the design](../sqlite-locks-and-handlers.md#two-files).

**Test.** `sqlite.Locks.AQueryThatHasLedToAWriteJoinsTheLineThoughItsThreadHasAnotherFilesTurn`.

**Cost.** Transactions that cross can wait 0.1 s for each other, where they waited 10 ms. Behind a longer line the refusal remains.
