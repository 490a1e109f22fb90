# Transactions over two SQLite files waited for each other

**Found by** an independent tester (a model). Django with two databases served 25 requests where SQLite served 5,655.

**Cause.** A query waited for one file's turn while its thread had the other's.

**Fix.** A query of such a thread takes the turn only if it is free, and a writer that must wait gives up the turns of its thread's queries. See [the design](../sqlite-locks-and-handlers.md#two-files).

**Test.** `sqlite.Locks.AQueryDoesNotWaitForATurnWhileItsThreadHasAnotherFiles` and `…AWriterThatMustWaitGivesUp…`.

**Cost.** A plain `BEGIN` that reads and then writes a second, busy file can be refused, as on SQLite.
