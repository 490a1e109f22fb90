# SQLite's read-only open of an empty file failed

A tester, which is a model, found it in 0.7.2. To SQLite a file of no bytes is an empty database. On Wharf a read-only open of one gave "unable to open database file".

**Cause.** Only a writer makes a database of such a file, so the engine gives a reader `not_found`.

**What failed.** Commit 3a3cd5cc let such a connection show no bytes, and look again at each transaction. A second tester showed that this lost data. If plain SQLite filled the file,
each look opened and closed it, which drops all of the process's POSIX locks on it, so another process's confirmed commit was overwritten.

**Fix.** The connection asks only for the file's size while that is 0. It then reads the first bytes through SQLite's own VFS, which puts off a close while the process has locks. The engine opens the file only if it is Wharf's.
If it has become SQLite's, the connection gets `SQLITE_IOERR`, and must be opened again.

**Tests.** `sqlite.Neighbours.AReaderOfAnEmptyFile*`.
