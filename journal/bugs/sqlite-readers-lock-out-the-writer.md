# SQLite's readers locked out the only writer

A tester, which is a model, found this in release 0.6.0. Beside 48 workers that only read, in plain `BEGIN`s of 0.2 s, the writer waited 5 s for each insert and was often refused.

**Cause.** A query that had once led to a write took a turn for ever after. Each turn is short, but they added up in the line.

**Fix.** A statement that writes leaves the line once tentative holders have held it up for 0.25 s, and waits at the gate as its heir. The line is only a hint, so nothing's safety changes. A query also loses its turns after it has waited long and then only read for long.

**Test.** `sqlite.Locks.AWriterPassesALineOfTransactionsThatOnlyRead`. It fails without the fix.

**Cost.** Behind such readers, writers may not be served in the order of their coming. The next write after a query has lost its turns can be refused, as on SQLite.

**A fault of that fix,** which another model found: a writer is tentative too while it waits for the last flush. So on a slow disk all writers left the line, and up to 13% were refused. Only time in which no commit awaits its confirmation now counts. Test: `api.Exclusive.TentativeOnesThatWaitForAFlushAreNotPassed`, which fails without that.
