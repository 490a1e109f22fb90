# SQLite's read-only open of an empty file failed

A tester, which is a model, found it. To SQLite a file of no bytes is an empty database. On Wharf a read-only open of one gave "unable to open database file".

**Cause.** Only a writer makes a database of such a file, so the engine gave a reader `not_found`.

**Fix.** Such a connection has no handle, and shows no bytes. Each transaction looks again, and opens the database once a writer has come. To SQLite's caches that is a database that gets its first table.
The file is left alone. On a cluster's host that awaits its copy the open still fails, since "empty" would be a wrong answer there.

**Tests.** `Neighbours.AReaderSeesAnEmptyFileAsAnEmptyDatabaseUntilAWriterFillsIt`, which fails on 0.7.2, and `Faults.AnEmptyFileBeforeAStandbysFirstCopyIsNoEmptyDatabase`.

**Cost.** A read-only open resolves its path once more, and takes the file's size.
