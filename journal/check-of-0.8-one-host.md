# A check of 0.8's cures on one host

A model that wrote none of the code read these cures, and tried to break them on the real programs. It took about a quarter of an hour on a busy 32-core guest. All files were on tmpfs, except in the trial of the cache.

## Found and fixed

Each has a test that was seen to fail before its fix.

| find | cause | fix |
|---|---|---|
| A Node body that left a promise pending committed half of its writes, if the program had set `inspect.defaultOptions.colors` | The promise's state is read from the text of `inspect`, which then has escape codes | The call sets the options that it depends on |
| A Python body that kept its transaction in `self` was refused under asyncio, with `wharf.aio` too | The caller's own coroutine, which is unfinished and holds that object, was taken for the body's | See below |
| `compact` failed after `restore --replace` of an archived database, blaming a log that did not exist | The archive's status file outlasts the database | It asks no archive if the database keeps no log |
| `PRAGMA wal_checkpoint(TRUNCATE)` always failed beside an idle read-only connection of the same process | That connection's handle counted as another process | The checkpoint closes that handle too |

**Python's older coroutines.** Until the collector runs, its youngest generation lists objects in the order of their making, so only those after the body's start are searched. A collection loses that order.
To search them all then would refuse a sound program at random. So if the body itself leads to the object that has the transaction, only work that holds the transaction directly counts.
The first fix followed only the body's closures and `self`, and still refused 485 of 1,000 bodies that used a global. With the globals that a function names, none of 3,000 was refused.
The price is that a body which both sets off a collection and starts a task through such an object is not refused. That task gets an error when it uses the transaction.

## Found and left

- **A Python body that calls an `async` function and drops the coroutine commits its other writes.** The coroutine is gone before the body returns, and the only trace is Python's warning, whose hooks are the whole process's. The reference now says so, and it has a script among the known issues.
- **One Node body that used `Response` and three other built-in modules for the first time was refused.** Node probably makes a promise as it loads one of them. That is the documented rule, and nothing is committed.
- **`compact` waits silently for an archiver's next round,** which took 58 s with `--archive-every 60s`.
- **One archive ended early, and the cause is unknown.** In one of the first 36 histories, it had nothing from about the moment of a pruning on, so 11 times were refused. None gave other rows.
  The archiver had probably ended, but that run kept neither its exit code nor its output. It ran under libfaketime. With both kept, 208 repeats of that history and 48 others with many prunings showed nothing. Nor did 75 s of constant pruning beside one or two archivers.

## What held

**The archive.** Random histories had 14 steps each: put-backs, `restore --replace`, one or two archivers, pauses, stops, bases and `prune --keep 3s`. Each commit's time was then restored, and its row compared.

| clock | histories | right | refused as ambiguous | refused as outside the archive | older than the period, and refused | wrong |
|---|--:|--:|--:|--:|--:|--:|
| steady | 12 | 363 | 0 | 11, as above | 38 | 0 |
| steady, with those repeats and prunings | 256 | 6,565 | 0 | 0 | 3,119 | 0 |
| corrections within 7 ms, with no put-back or replacement | 12 | 408 | 0 | 0 | 0 | 0 |
| steps of 0.3 s to two days, either way | 12 | 101 | 277 | 5 | 25 | 0 |

Slewing was not tried, since it needs the machine's own clock. Linux slews the uptime with the date, so it should change no setting.
An archive of 0.7.3 went on under this release. Its old times were refused with their points, and the new ones were right, including those of commits before the new archiver's start.
A new pruning beside the old archiver removed nothing. The prunings of 0.7.1 and 0.7.3 refused the upgraded archive, and removed none of its 17 files.

**SQLite.** Three writing threads in three journal modes made 3,867 commits beside 7,737 checkpoints and 37 other processes. No commit was lost, and every read was right.
A copy after a checkpoint was whole beside an idle child, after a child's exit amid a transaction, in a daemon whose parent had exited, through a link, with the file attached twice, and with a shared cache.
An exclusive rollback lock kept a reader out across a fork, a child's exit and a checkpoint, and with a shared cache whose first connection had closed.

No better answer than `SQLITE_BUSY` was found for a checkpoint beside other processes. Outside WAL mode SQLite's own row always says success, and a VFS can give only one column.
So a program that runs `FULL`, `RESTART` or `TRUNCATE` on a timer, in several processes, now gets an error where it got a row. The upgrade steps must say so.

**The rest.**

- An older program's `put` kept two unknown columns and their index entries. A feed that was enabled by a plain name recorded indexes and tables that were defined later.
- `load --length` stored nothing when the length was one byte off either way, with and without `--bulk`. `put` refused a short value.
- None of 180 watches from a position of a history that had been put back said that nothing had changed. 110 said `possible`, and 70 were refused.
- On ext4, an open kept a 20 MB file's cache after each of 25 closes, 10 runs of `wharf get` and 6 kills of a writer.

## Not tried

Rails, Django, better-sqlite3 and PHP were not run. Encrypted files and mirrors with no serial were only read about, apart from the existing tests of ciphers. Reboots, S3 and failing disks were not tried.
