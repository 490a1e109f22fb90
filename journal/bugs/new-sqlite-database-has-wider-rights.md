# A new SQLite database had wider rights on Wharf

A tester, which is a model, found this in release 0.6.0. Under `umask 0` it had the mode 666, and `modeof=` was ignored.

**Cause.** The engine created the file.

**Fix.** SQLite's own VFS creates it empty, and the engine keeps its rights.

**Test.** `sqlite.Neighbours.ANewDatabaseHasTheModeThatSqliteGives`. It fails on 0.6.0.

**Cost.** One `access` for each connection.
