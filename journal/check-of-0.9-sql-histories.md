# A check of SQL's histories against a serial run

This is model-checked: a model that wrote none of the product did it in an hour, and no person has reviewed it. The machine was a 32-core guest whose load was 30 to 600, so no time here measures speed.
The locks, rowids and commit loop changed during that hour. The last runs are of commit 00f7f983, which has every fix.

## The checker

[The last check's](check-of-0.9-sql.md) rig was lost, so this one is in the repository: `tests/sqlite_rows/histories_test.py`, and `histories/quorum.py` for three hosts.

Each worker logs every call before it sends it, and every answer, with the times. The feed proposes an order for the commits. They are run in that order on the system's SQLite, in memory, and must give the same rows, codes, counts and final tables.
By default they must give the same rowids too. Every other transaction, even a refused or a killed one, must fit one state between them, in an order that real time allows. A restored copy is checked as one more reader.

- **It calls the C API.** Python's module asks for the rowid and the count of every write, so a replay would never be free to change them.
- **A token in each written row gives the order.** A shared counter would have put the writers in line. The cost is that the feed is always on.
- **Three seeds in four use only a few kinds of transaction,** so that those meet often and the library learns their habits. The first planted fault below escaped seeds 0 to 2.
- **A second connection in the same thread runs between calls,** since that takes the locks away and leaves the work to replays. The first try did so after writes in a crowd too, and hung. The likely cause is a rival that waited for the outer connection while the inner one waited for it, which no lock can see. Now only a lone worker does that.

Seven faults were planted, one at a time, and each was caught.

| planted | caught by |
|---|---|
| A replay ignores a rowid or count that the program asked for | the final tables, at seed 3 |
| A replay ignores the rows that were shown | a commit's answers, at seed 0 |
| A named id leaves no stamp | an id that was used again, at seed 0 |
| `IMMEDIATE` takes no turn by default | a commit inside another's turn, at seed 0 |
| One rowid in 500 is too high | a commit's answers, at seed 0 |
| A transaction forgets its reads as it moves on | a reader that fits no state, at seed 0 |
| A step is shown before it is durable | a reader that fits no state, in the first run with power cuts |

## Found

| find | cause | now |
|---|---|---|
| **`AUTOINCREMENT` gave one id to two commits,** with `many`, after `deny-writes` of the primary | A primary that was not itself named as a writer took itself for the only one, and left no stamps | Fixed in f49ead6c |
| **`COMMIT` crashed** in a replay of a schema change, in three of five short runs on a quorum. One crash on a single host was probably the same | It read a statement that the replay had finalized | Fixed in d8f22e8b |
| With `many`, `BEGIN IMMEDIATE` was refused though it had only read | It was replayed as if it had written | Fixed in 36f9c68f |
| The guide said that under 1 in 10,000 are refused. With no fault or schema change, three mixes of six had none, and the others up to 0.6% | Not studied. They lock the same tables in several orders | The guide says so |
| In 160 MB of memory, 290 MB of scattered inserts read 280 GB in eight minutes, and had not ended | Not proved. The disk reads 8 MiB ahead, and the one stack that was taken was in the freezing of a run | A known issue, with a script |
| The same inserts after a plain `BEGIN` were killed for lack of memory | Probably the notes of its reads, which take about 100 MB before it takes the turn | A known issue |

The last two also appear on 3f134067, before spilling was changed.

## What was run

Each row covers both settings, and counts the runs that reached their end. The finds above stopped the others.

| on 00f7f983 | commits | others checked | faults | wrong |
|---|---|---|---|---|
| 10 workers | 205,504 | 45,951 | 200 kills, 606 pauses | 0 |
| one worker with two connections | 112,441 | 28,599 | 193 kills, 586 pauses | 0 |
| 10 workers on ext4, with syncs up to 8 ms late | 74,088 | 17,456 | 84 power cuts | 0 |
| three hosts that all write, with 23 restores from backups and the archive | 59,851 | 15,119 | 56 of hosts, 171 kills, 569 pauses | 0 |

| on earlier commits of that hour | commits | others checked | faults |
|---|---|---|---|
| 10 or 12 workers | 1,350,960 | 352,027 | 1,329 kills, 4,199 pauses |
| one worker | 338,971 | 92,373 | 608 kills, 1,763 pauses |
| ext4 and XFS | 262,696 | 75,674 | 312 power cuts |
| three hosts, with 175 restores | 567,408 | 200,691 | 364 of hosts, 803 kills, 2,783 pauses |

The others include those that got no answer at all, and so had nothing to check. A host's fault went to the primary four times in five. Its relay was killed or frozen, with or without its programs, or its link was held, or it was switched or denied its writes.
The power cuts came from a script outside the repository, which started a `Crowd` again on the same record after each.

Three more checks ran on 00f7f983, and found nothing.

- 18,484 readers of several queries each had to fit a state from no later than their first answer.
- `PRAGMA data_version` changed at each of 6,601 changes that pollers saw on three hosts, through 16 faults.
- The shop, an application that another wrote, ran for 10 s under kills and pauses with no feed.

## A large migration

This ran on cc9e5d57, in a memory cgroup of 512 MB. One exclusive transaction copied a table of 6 million rows and 3.2 GB, dropped the old one, renamed the copy, and made two indexes, one of them unique.
It took 222 s, of which 40 s were CPU. Its anonymous memory, sampled five times a second, peaked at 307 MB, and the file cache filled the rest of the limit. The file grew to 6.7 GB.
Every row and index entry then matched the formula that made it, and `wharf check` passed.

A plain transaction inserted 1.5 million scattered rows under the same limit, and then updated and deleted with a rollback to a savepoint and a statement that failed midway. It took 649 s, of which one `DELETE` took 371. Its table and indexes had the same hash as on SQLite.

## The promises

| promise | verdict |
|---|---|
| Strictly serializable, with every acknowledged row kept | Held |
| Nothing is shown before it is durable | Held through the power cuts and failovers |
| A refusal commits nothing, and all that a transaction was shown is of one moment | Held |
| A replay changes only what the program has not been shown | Held, but it crashed once it had to read the schema again. Fixed |
| By default `IMMEDIATE` shuts others out, and is never refused | Held on one host. The runs with failovers do not check it |
| By default rowids rise in the order of the commits | Held. They were those of the serial run |
| `AUTOINCREMENT` uses no id twice | Broken on a quorum. Held after the fix |
| One that has only read is never refused | Broken for `IMMEDIATE` with `many`. Held on one host after the fix |
| A paused writer holds up nobody for long | Held on fd92178f: nobody waited out any of 96 pauses of a second, in mixes with no `IMMEDIATE`, which does hold others up |
| Backups, the archive and standbys work on such a file | Held |

**Not checked:** power cuts in a quorum, a host that comes back with an empty disk, full disks, kills in a transaction that has spilled, incremental backups, attached and temporary tables, hooks, blob handles, threads that share a connection, ORMs, and other releases of SQLite. The short test passed once under ASan and UBSan, on an earlier build.
The texts of errors are not compared. A transaction that committed nothing is checked only up to its first new rowid that it did not ask for.
