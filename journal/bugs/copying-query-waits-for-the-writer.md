# A SQLite query that copied rows waited for the source's writer

A tester, which is a model, found this in release 0.6.0. A copy to a temporary table or another file waited for its whole timeout. `query_only` did not reach attached files.

**Cause.** A statement that writes was taken to write every file that it uses.

**Fix.** If the connection has other files, such a statement begins as a reader. If it then needs a turn that is taken, SQLite tries again, and it joins the line. Attached files ask the main one about `query_only`.

**Test.** `sqlite.Locks.ACopyToAnotherFileDoesNotWaitForTheSourcesWriter`. It fails without the fix.

**Cost.** On such a connection, a write that has to wait first calls the busy handler once, which usually sleeps for 1 ms.

**A fault of that fix,** which another model found: a plain `BEGIN` that copied first had no turn, so its later write was refused. Such a statement now counts as the first query. Test: `sqlite.Locks.APlainBeginThatStartsWithACopyWaitsItsTurn`, which fails without that.
It may still pass transactions that only read. Test: `…AWriterWithATemporaryTablePassesThemToo`.
