# SQLite's shared cache lost commits to an attached file

A tester, which is a model, found this before 0.7.0 was released. Threads with a shared cache and an attached file lost about one confirmed insert in 500.

**Cause.** The guard against [exclusive locking](sqlite-pragmas.md) called SQLite from inside a lock or commit. To take another file's mutex in order, SQLite let go of this one's, and a second thread entered.

**Fix.** The main file is found by its name, which takes no mutex. A file that has had a second connection runs no pragma from its callbacks.

**Test.** `sqlite.Neighbours.AFileInASharedCacheNeverWaitsForAnotherFilesMutex`. It fails without the fix.

**Left open.** Such a file has no guard, so exclusive locking on a main database that is not on Wharf keeps its snapshot. No callback is a safe place for the pragma. To refuse all such files would stop programs that never set that mode.

`journal_mode=OFF` on such a main database also reaches an attached file, which then keeps half of a failed statement, as SQLite's own files do. The file hears nothing of it, and the mode cannot be told from `MEMORY` without a pragma that reads the schema.
