# What SQL on rows may replay

A replay must be one that the program cannot tell. The library decided that from a list of exceptions, and an independent tester (a model) found four that it lacked: a failed `COMMIT`,
an authorizer, a database with no journal, and cleared values. Each broke an assumption that nothing checked. Each assumption is now checked at the one place that all its routes pass.

| a replay assumes that | it is checked |
|---|---|
| it commits nothing | in the b-tree's commit, and not by the sort of statement |
| the text means what it meant | where SQLite creates any function or collation, sets a limit, or compiles any pragma. A pragma with a value ends the log unless SQLite's own table says that it looks up, sets a flag or stores a number |
| the rollback undid everything | by the journal mode of each database that a statement writes |
| the log has all the program's calls | by sending a blob's step through the same path as any other |

These options were weighed by reading, and not built.

- **Comparing the bytecode of the copy and the original** needs no list at all. But SQLite replaces a function in place, so the bytecode stays the same, and a replay under a rival's new index must have other bytecode.
- **No replay on a connection that has an authorizer** is simpler. But a wrapper that always sets one would have all its writers run alone. Only `SQLITE_IGNORE` changes a statement silently, so only that is noted.
- **Ending the log at a failed `COMMIT`** cures the case that was found, but refuses a transaction whose `COMMIT` would fail in the same way again.
- **Ending the log when values are cleared** would hit the common order of step, clear and reset.

Two of the tester's scripts expect a rival to commit in the middle of the transaction. That rival now waits, since the transaction has the turn.

Still assumed: a function that is marked as deterministic is so, and a module with the name of one of SQLite's is SQLite's.
