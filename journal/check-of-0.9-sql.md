# A check of SQL on rows, and of the extension's WAL mode

A model that wrote none of the code checked both in half an hour, on a 32-core guest whose load was 60 to 180. So nothing here measures speed.
The counts are of commit 42384202, which has all the fixes, unless they say otherwise.

## Found and fixed

The crowds found none of these. All five came from connections that one thread interleaves, since those always lose their locks and so leave all the work to validation and replay.

| find | cause |
|---|---|
| **FTS4 and FTS5 lost index entries of committed rows,** so `MATCH` missed them | They store their pending terms when any later statement opens a savepoint. That statement was taken back and run again by itself, and the terms went with it |
| **`AUTOINCREMENT` used an id twice** with `wharf_writers=many`, in 6 of 167 histories | Once a transaction had moved to a later snapshot, its own row of `sqlite_sequence` hid a higher number |
| It did so too if the setting went to `default` and back during a transaction | A replay kept the id that it had drawn |
| **`ROLLBACK TO` failed with an I/O error,** which ended the transaction | A statement that was run again went back to a mark from before the savepoint, if nothing had been written in between |
| A transaction committed after an `ALTER TABLE`, though it had seen the old columns | A replay compared rows, but not the columns' names |

## Found and left

- **Each schema change in a crowd refuses one or two bystanders.** With 166 changes among 33,873 commits there were 238 refusals, and 228 of them overlapped a change (before the fixes). A first query that has waited for the change shows its old snapshot. No answer is wrong. It has a script among the known issues.
- **With writers on three hosts, 2.6% of the writes were refused** with no fault at all (29 of 1,119, before the fixes). Locks bind one host, as the docs say.

## What was run

**Crowds.** 8 to 16 processes ran a small application with write skew, phantoms, `max + 1`, unique indexes, upserts, triggers, cascades, savepoints, `RETURNING`, `AUTOINCREMENT`, polling by `id > last`, FTS5, `BEGIN IMMEDIATE` and schema changes.
Each logged every call and result. The feed gave the order of the commits, so no shared counter put the writers in line. The log was then run in that order on SQLite's own b-tree, in memory, and every row, count, error and final table had to match.
By default every rowid had to match too. Each transaction that did not commit had to match one state, in an order that real time allows. With the commits' order spoilt on purpose, the check failed.

| faults, for both settings together | commits | others checked | wrong |
|---|---|---|---|
| none, and no schema change | 32,717 | 8,594 | 0 |
| 129 kills, 371 pauses | 21,056 | 5,953 | 0 |
| 11 power cuts on ext4, with each sync 15 ms late; and 40 more before the fixes | 2,499; 21,390 | 741; 6,052 | 0 |
| a disk that filled 15 times, 66 kills | 12,277 | 3,371 | 0 |
| a quorum of three: 10 faults of the primary, 125 kills, 409 pauses | 8,411 | 3,971 | 0 |
| the same with writers on every host: 10 faults of the primary, 138 kills, 398 pauses; and 38 more such faults before the fixes | 9,748; 40,903 | 2,941; 12,633 | 0 |

The primary's relay was killed, with or without its programs, or frozen for 2 s, or the primary was switched. On the full disk no commit of this build met the lack of space. In an earlier run 1,144 transactions did, and none of them was stored.

**The shop,** an application that another wrote, with 48 processes: 57,686 commits, half of them under kills and pauses. Every answer was right.

**One thread.** Four connections ran random statements in random turns, with open queries, temporary and attached tables, blob handles, deferred keys, FTS and R-trees, and were checked in the same way: 111 histories, 6,579 commits and 1,573 replays.
Another 117 histories drew 9,301 ids with `many`. Three differences were SQLite's own, and appear on its files too: `DROP COLUMN` and `sqlite3_blob_open` use a stale schema, and a statement that was prepared under `defer_foreign_keys` can keep a row after it has failed.

## The promises

| promise | verdict |
|---|---|
| Strictly serializable, with every acknowledged row kept | Broken twice, by FTS and by the columns' names. Held after the fixes |
| Nothing is shown before it is durable | Held through the power cuts and failovers |
| `AUTOINCREMENT` uses no id twice | Broken twice with `many`. Held after the fixes |
| By default rowids rise in the order of the commits | Held. They were those of the serial run |
| By default `BEGIN IMMEDIATE` is a lock, and no conflict refuses it | Held. No two overlapped. Three were refused, all in runs with failovers and writers on every host. With such writers and no failover, none of 4,174 was |
| A refusal commits nothing, and is never reported as success | Held |
| Under 1 refusal in 10,000 with no pauses | About at the target on one host: 3 in 32,720 here and 1 in 29,972 in the shop, both on an overloaded machine. Missed beside schema changes, and with several writing hosts |

**Not checked:** transactions that spill, backups and the archive of such a file, threads that share a connection, hooks, other releases of SQLite, power cuts in a quorum, partitions, and ORMs.

One early run ended with a relay that found its log damaged. Its relay and its library were development builds with different layouts of shared memory under one version, which is the likely cause. No run with one build showed that.

## The extension's WAL mode

Nothing was found. Most of this ran before commit 42384202.

- The same crowds under the preload, with four connections in five in WAL mode: 17,115 commits through 115 kills, 218 pauses and 4 power cuts.
- About 29,000 random calls gave what SQLite's own files gave, with a shared cache, attached files, backups both ways, 246 blob writes, `VACUUM`, changes of mode and caches of three pages.
- On a full disk 60 commits failed, and none left a trace. While a query from before such a failure is open, it and that connection's writes give I/O errors.

[The limit](limits.md#a-sqlite-connection-outside-wal-mode-copies-its-file) was not refuted, but its second half is a trade and no proof. It says that imposing WAL mode would take `BEGIN EXCLUSIVE` from programs that use it as a lock.
Between two connections that had set no mode, that statement shut out writers and let readers in, just as it did in WAL mode. So for those connections only the page size and wrapping VFSs stand in the way.
