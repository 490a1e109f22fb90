# Exclusive locking that was set during a query kept its snapshot

A tester, which is a model, found this way round [the first fix](sqlite-pragmas.md). The main database was not on Wharf, and an attached one was being read as the pragma came. Later queries missed others' commits.

**Cause.** The mode was set back only at a lock or a commit, and SQLite took no more locks.

**Fix.** Such a file gets an `mmap_size`, so that SQLite asks it for each page before it looks in its cache. If the cache's counters show that a transaction may have begun, `LockingMode` reads the mode, sets it back and fails that query. SQLite never asks for the first page, so a query of that page alone, such as `PRAGMA user_version`, can still be old. A cache of no pages would show that too, but its pragma reads the schema, which cannot be done inside a lock.

**Test.** `sqlite.Neighbours.ExclusiveLockingThatIsSetDuringATransactionGivesNoOldRows`. It fails without the fix.

**Cost.** Only for a file that is attached to a database which is not on Wharf: two counters are read for each page. A pragma runs for each transaction, and whenever a query comes back from another file. A program's traces show it.
