# A busy passive checkpoint passed for a success

**Found by** an independent tester (a model). It answered the text `1` in a column of that name, so a program that read `row.busy` copied a file that did not open.

**Cause.** A VFS can answer a pragma only with one column of text.

**Fix.** The connection enters WAL mode, and SQLite gives its own row, with `busy` set. Where it cannot, the pragma fails. Two other checkpoints reached no WAL and so succeeded: one beside another connection's exclusive lock, and one of a file that was attached in a rollback mode. Both say busy now. See [the design](../sqlite-locks-and-handlers.md#checkpoints).

**Test.** `sqlite.Sql.APassiveCheckpointThatCannot…`, `sqlite.SqlInWalMode.ACheckpointBesideAnExclusiveLock…` and `…ABusyCheckpointIsToldOfAFile…`.

**Cost.** A program that runs passive checkpoints by habit in a rollback mode, inside a transaction or under a wrapping VFS gets `SQLITE_BUSY` while the file is in use.
