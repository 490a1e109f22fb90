# Exclusive locking that was set during a query kept its snapshot

A tester, which is a model, found this way round [the first fix](sqlite-pragmas.md). The main database was not on Wharf, and an attached one was being read as the pragma came. Later queries missed others' commits.

**Cause.** The mode was set back only at a lock or a commit, and SQLite took no more locks.

**Fix.** Such a file gets an `mmap_size`, so that SQLite asks it for each page before it looks in its cache. If the cache's counters show that a transaction may have begun, `LockingMode` reads the mode, sets it back and fails that query.

**Test.** `sqlite.Neighbours.ExclusiveLockingThatIsSetDuringATransactionGivesNoOldRows`. It fails without the fix.

**Cost.** Only for a file that is attached to a database which is not on Wharf: two counters are read for each page. A pragma runs for each transaction, and whenever a query comes back from another file. A program's traces show it.

## The first page

Models then found three ways round that: `PRAGMA user_version`, since SQLite never asks to map the first page; `mmap_size=0`; and a mode that was set back before the next query.

Such a file now also gets a cache of no pages, so each transaction reads the first page, and a second read of it under one lock fails. That pragma may want to read a schema, so a lock that it asks for is refused. The mapping's check stays for a SQLite whose caches share one pool. Tests: `sqlite.Neighbours.ExclusiveLocking…GivesNoOldFirstPage`, which fails without the fix, and `…ThatWasSetBackGivesNoOldRows`.

In one run on 20,000 rows and a busy machine, such a file's joins and single reads took 1.7 to 1.8 times the processor time, and a load 1.2 times.

**A fault of that fix,** which another model found before the release: the pragma also ran in a commit. After a rollback to a savepoint it read the schemas there, which lost the commit or crashed. It now runs only at a lock, while no file has a transaction. Test: `…ACommitToAttachedFilesSurvivesARollbackToASavepoint`, which fails without that.

0.7.1 [replaced these guards](pragmas-reached-attached-files.md), and closed the ways round them.
