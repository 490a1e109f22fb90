# A SQLite transaction of 48 MB was too large

A tester, which is a model, found this in release 0.6.0. Inserting random keys took 2.1 GB of memory and gave `SQLITE_FULL`.

**Cause.** SQLite writes a page each time that it leaves its cache, and the engine's transaction kept every copy.

**Fix.** `StoredFile` keeps one copy of each changed page, and puts it at the commit. The same load now commits 68 MB in 144 MB of memory.

**Test.** `sqlite.Sql.APageThatIsWrittenManyTimesCountsOnce`. It fails on 0.6.0.

**Cost.** One more copy of each changed page.
