# A SQLite file lost a commit beside an old connection

A tester, which is a model, found this in release 0.6.0. An export was renamed over a database that a connection still had open. A new connection's commit to it was later rolled back.

**Cause.** The VFS hid journals by their names, so it left the real file's journal hot.

**Fix.** It goes by the pointer that SQLite keeps for each connection's journal. A write through the old connection gives `SQLITE_READONLY_DBMOVED`.

**Test.** `sqlite.Neighbours.ASqliteFileThatTakesTheNameKeepsItsCommits`. It fails on 0.6.0.

**Cost.** One `stat` for each transaction that writes.
