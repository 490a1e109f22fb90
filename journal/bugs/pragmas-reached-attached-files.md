# Pragmas for another database still reached attached files

Testers, which are models, found these in 0.7.0. With a main database that is not on Wharf, `locking_mode=EXCLUSIVE` gave old rows from an attached file in a shared cache, or one that had only been locked after another. `journal_mode=OFF` left half of a failed statement. The fixer, also a model, found that `journal_mode=o` did so on any database, since SQLite takes abbreviations.

**Cause.** The file hears neither pragma. [The guards](exclusive-locking-set-during-a-query.md) ran pragmas of their own inside VFS calls, which had twice lost commits, so they were left out wherever that was not safe.

**Fix.** Those guards are gone, and attached files have their cache again. `PagerModes` sets the flags in SQLite's pager itself, and calls nothing on the program's connection. While a file is being read it is marked as temporary, for which SQLite ignores the locking mode. That starts only once SQLite has checked its cache.

**Cost.** It rests on the first 24 bytes of a private structure. Each process first tries them on a database in memory. If that fails, or SQLite was built with `SQLITE_DEBUG`, such an attachment is refused. A file with one connection whose main database is on Wharf is not touched, unless [that build starts in the exclusive mode](sqlite-programs-own-set-up.md).

**Rejected.** To hear the pragma in the main file's place, a database in memory would need a file, which SQLite takes it never to have. An authorizer would replace the program's. To refuse every such attachment would stop working programs.

**Tests.** `sqlite.Neighbours.ExclusiveLocking*`, `CommitsToAnAttachedFileDuringAQueryAreStoredAndCounted` and `AFailedStatementLeavesNoRowsWithTheJournalOff` fail without the fix. They pass on SQLite 3.40.1 and 3.53.2. Four older tests expected an error and then the right answer, and now demand the right answer at once.

**Left open.** Between `BEGIN IMMEDIATE` and the first change SQLite calls the file for nothing, and the file must not pass for temporary, or its commit would not be stored. `journal_mode=OFF` there makes the commit fail. The exclusive mode there, and then a rollback with no change, keeps the turn until that connection next commits or closes.

A tester found that an unused `COMMIT` in `journal_mode=PERSIST` does the same, and so does a neighbour in a shared cache that attaches in that gap.
A rollback with changes set the mode back too late to unlock, which showed beside an open query. It now does so as it first looks at the journal (`ExclusiveLockingKeepsNoTurnAfterARollbackDuringAQuery`), unless SQLite keeps that in memory.

One cure for the gap was weighed from SQLite's source, and not built. The file could stay marked as temporary until the first change. But SQLite then opens its journal in memory, and stores no page. To hear of that change, Wharf would have to plant an open journal in the pager, and a mistake there would lose commits.
