# SQLite's shared cache lost commits to an attached file

A tester, which is a model, found this before 0.7.0 was released. Threads with a shared cache and an attached file lost about one confirmed insert in 500.

**Cause.** The guard against [exclusive locking](sqlite-pragmas.md) called SQLite from inside a lock or commit. To take another file's mutex in order, SQLite let go of this one's, and a second thread entered.

**Fix.** The main file is found by its name, which takes no mutex. A file that has had a second connection runs no pragma from its callbacks.

**Test.** `sqlite.Neighbours.AFileInASharedCacheNeverWaitsForAnotherFilesMutex`. It fails without the fix.

0.7.1 [replaced these guards](pragmas-reached-attached-files.md), and closed the ways round them.
