# Hearing every SQLite checkpoint

**The problem.** Three checkpoints reported success without reaching the VFS, so a copy that was made then did not open: `sqlite3_wal_checkpoint` without the preload, a pragma that names no file where the main database is not on Wharf,
and the first run of a pragma that was prepared before others committed. The VFS only pretended to be in WAL mode, and SQLite's pager does nothing at a checkpoint unless it has a WAL open.

| option | verdict |
|---|---|
| Replace `sqlite3_step` under the preload | It misses the extension, and costs every step a search for its own SQLite |
| A trace, a profile or an authorizer | Each has one slot, which belongs to the program |
| Write "WAL" into the idle pager, so that a checkpoint runs a pragma which the VFS hears | It needs more private writes, and SQLite ignores that pragma's result, so nobody could say "busy" |
| A lease on the file, so that `cp` waits for a checkpoint | A paused process would hold up every open for 45 s |
| Real WAL mode for every connection | It would remove the pretence. Run: four tests of the rollback modes' locks fail, since the VFS no longer sees `BEGIN EXCLUSIVE`. And the page size is fixed |
| **Real WAL mode for a connection that asks for it** | Chosen. What remains is [a limit](limits.md#a-sqlite-connection-outside-wal-mode-copies-its-file) |

**The design.** The WAL and its index are the connection's own, in memory. The index's locks are turned back into the file's, so turns, forecasts and clusters have one path. The write of a transaction's last frame is its commit.
If another connection has committed, the index's header is zeroed, and SQLite recovers an empty log and drops its cache. Nothing stored changes, except that SQLite may mark an encrypted header as WAL, as it does on its own files.

The price is a second way into the same transactions, and I hesitated over that for a failure which is loud. SQLite built on rows hears every checkpoint without it, but programs that keep their own SQLite cannot use that.

## Connections that set no mode

Those answer `wal` when asked, so their programs checkpoint and copy, and three such checkpoints did nothing. That was listed as a limit. It had a cure, in two options of the table put together.

Between transactions the pager is given the mode WAL, with no WAL open. At a checkpoint SQLite then runs `PRAGMA table_list`, whose lock reaches the VFS, which makes the file whole. If it cannot, it offers a real WAL in that very transaction, and SQLite's checkpoint of it answers "busy".
So only a connection that has had a busy checkpoint loses the right to change its page size. It keeps its rollback locks, by taking the exclusive one as it begins to write. The same cures a connection that asked for WAL inside a transaction.

- Inside `PRAGMA wal_checkpoint`, SQLite keeps the locks of that inner statement, and then finds its next file locked. So there the VFS makes all files whole and fails the lock, which SQLite ignores.
- A program's own `PRAGMA table_list`, spelt just so, passes for a checkpoint. That costs time.
- Under a wrapping VFS no WAL can be offered, so a busy checkpoint is told only on standard error.

`journal_mode=OFF` left WAL mode only if the file that heard it had itself asked for that mode. An attached file that had inherited it kept it, and so took no rollback locks. That pragma now always leaves the mode.

## Wrong guesses

- That the commit could wait for `SQLITE_FCNTL_COMMIT_PHASETWO`. SQLite has given up the write lock by then, and ignores that call's failure when several files commit.
- That frames could stay in memory until the transaction ends. A loop that commits for each row of a query would keep them all. Only their page numbers stay, and the snapshot has the rest.
- That SQLite's own pragma could switch an empty file. It marks the header, and a wrapper that encrypts would then have made a file that nothing can open. The file gets the index's methods only once it is known to have no wrapper.
- That automatic checkpoints would be harmless. Each closed and opened the database, and transactions of 6 MB took 100 ms of processor time in place of 54. The first checkpoint after a commit that has reached the threshold now answers "busy", which SQLite ignores.

## Cost and checks

One Python process, in memory on a busy machine, three times in turn with 0.8.0. A commit took 55 to 65 µs against 54 to 65, and a point query 3.9 to 4.3 against 4.5 to 4.8, since SQLite no longer looks for a journal.

Random statements on two connections that changed their modes gave what SQLite's own files gave, on SQLite 3.40.1, and on SQLCipher's build of 3.51.3 with and without a key. One seed differed in `integrity_check` after another connection's `VACUUM`.
It does so on SQLite's own files too, if the statement was prepared earlier.
