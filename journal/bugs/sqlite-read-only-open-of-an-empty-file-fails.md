# SQLite's read-only open of an empty file fails

**Open.** A tester, which is a model, found it in 0.7.2. To SQLite a file of no bytes is an empty database. On Wharf a read-only open of one gives "unable to open database file".

**Cause.** Only a writer makes a database of such a file, so the engine gives a reader `not_found`.

**What failed.** Commit 3a3cd5cc let such a connection show no bytes, and look again at each transaction. A second tester showed that this lost data. If plain SQLite filled the file,
each look opened and closed it, which drops all of the process's POSIX locks on it, so another process's confirmed commit was overwritten. The connection cannot change to SQLite's own VFS by then, so the fix was undone.

**Test.** `sql/read-only-open-of-an-empty-file-fails` is expected to fail.
