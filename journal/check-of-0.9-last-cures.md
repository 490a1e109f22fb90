# A check of the last cures of 0.9.0

A model that wrote none of the code read each cure, and tried to break it on the real programs. **It found no loss and no wrong answer in them.**
Each was tried as it landed. The column of commits gives the last one that a trial ran on.

| cure | trial | result | commit |
|---|---|---|---|
| [A copy put back after a crash](fresh-copies.md#the-count-of-failed-write-backs) | Two copies are written in place, and the disk fails the second. Its error is taken or not, openers are killed, or an onlooker has the file. There were 108 cases, on ext4 in four modes, XFS and btrfs, and 18 again at the end | None wrong. 31f3ec33 lost a confirmed commit in 4 of 4 | 942318d6 |
| [One write for each sector](torn-or-damaged.md#what-the-simulator-found) | A recovery is killed after each write to a torn log, and the whole copy then rots | All 106 opened. 31f3ec33 refused 17 of 229 | 942318d6 |
| [The deferred commit](bugs/a-deferred-commit-waits-for-the-quorum.md) | Eight writers outrun a slow disk on a primary that is cut off, and then replaced | None of 226 tickets from after the cut was called confirmed. Nothing shows how many were far ahead | 942318d6 |
| [A SQL reader's first view](sql-first-read.md#by-default-no-reader-moves) | Readers and writers share their queries, under kills and pauses. Each row has its writer's time, and a second connection looks too | None saw a later commit in 18 runs. On 31f3ec33 one run saw 1,871 | 942318d6 |
| [Verified spills](verified-spills.md) | Random transactions in 128 MB, with savepoints and a feed, whose scratch file is flipped, zeroed, shuffled or cut | Every answer was right or an error, and no failed call or commit left a trace | 942318d6 |
| The same | A build that spills every few writes and poisons freed memory ran 127,000 operations against a model, the drop-in against LMDB, and tests of SQL and records | None wrong | 456b6259 |
| Shared claims, and the switch | Up to 288 writers on three hosts fight over one key or four, through kills, pauses, cuts and switches | 986,000 commits fit one order. Commits once paused for 3.1 s while faults were being made | ad7df3d2 |
| [Unfinished copies](unfinished-copies.md) | Short sessions grow and compact a file, through kills, a full disk and 198 power cuts. Sparse copies are opened, and so are files that 0.7.3 or 0.8.0 has compacted | No sound file was refused | 942318d6 |
| A crowd's first generation | 80 processes open a file on a full disk, or commit as the power is cut | Each committed on the full disk, and no confirmed commit was lost | ad7df3d2 |

A wrong guess: the trial of mending first passed on the old code too. The bug needs a segment that has been used before.

## Older releases

Each release's own programs made these files, and ad7df3d2 read them. Every row was compared with a model, or with plain SQLite, and every database of plain rows or SQL passed `wharf check`.

| release | what opened whole |
|---|---|
| d3994ee and 386f9cf, formats 1 and 2 | Closed and crashed files of two geometries, which then took commits and a compaction. A backup, an increment, a chain that this release went on with, and a dump |
| 7bd5ec8d, format 3 | Those, and closed and crashed files of SQLite's pages |
| 0.7.3 | Those, a feed, records, and five points of an archive that this release took over |
| 0.8.0 | Those, and closed and crashed files of SQL on rows |

The eight example programs of 0.7.3 ran unchanged. Old clusters and archives in S3 were not tried here. [The fault scripts](fault-scripts-of-0.9.0.md#the-last-runs) found a stop that 0.8.0 has too.
