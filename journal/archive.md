# The archive

A bad deploy's writes at 14:02 could not be undone: backups are hours apart, and nothing led from a time to a state. The aim was to restore any moment, at most 2 s behind, with no cluster.

## Who reads the log

| option | verdict |
|---|---|
| one more standby of the relay's protocol | No. It needs a key, a port and a cluster, and only one relay may use a database, so a paused one could not be replaced |
| the feed | No. It costs a quarter of the saturated rate, and a restore would run every write through the trees |
| **a reader of the kept log, which changes nothing** | Yes. Any number may run, on a primary or a standby |

Only a node keeps its log, so a lone database becomes one. I first marked that by the cluster's epoch being 0, but a released fixture has a primary in epoch 0. The flag "has left its cluster", with a log to keep, says it
exactly, and release 0.4 opens and writes such a file. I also left its history to a node's rules at first. Within 1,000 seeds the simulator showed that a ticket's wait could then return before its position was
confirmed, and that an increment was refused once the archive was given up. Every increment after a restart would have stored all pages, too. Now only the log's format is a node's.

## A commit's time

Records already had a time that never fell. After a clock had been a day ahead for a moment, a day's commits would all have had that one time, and a restore to any moment of it would have given an older state in silence.
The archiver's own clock is no better, since it may have been paused for an hour. So a record now has the plain clock's time, which also removed a shared word. A time is ambiguous exactly when the commits cross it twice.

A standby gave each commit its own time, so one that had lagged would have archived wrong times. My first change put the time in the shipped commit's flags. Release 0.4 refuses those, which would have ended upgrades one host at a time.
The time now rides in the first entry's stamp, which was arbitrary anyway. The simulator then found commits that change no page, and so have no entry. Those take their parent's time on a standby.

## Histories

| option | verdict |
|---|---|
| numbers and the cluster's epoch, as first designed | A lone database that is put back uses both again |
| a timeline that the archiver draws, as PostgreSQL has | Two copies can both go on from one timeline's end, unless there is a lock or a conditional write |
| cutting the log at fixed times, so that all archivers write the same objects | An idle log must be stored before its next cut, so the general case remains |
| **each object names its parent's digest** | No write can be false, so there is nothing to fence. The price is a look into an object wherever two archivers' cuts differ |

A lease for the archiver would have been the usual way to avoid storing everything twice. The head does that as a hint: whoever sees it change leaves the work to its writer.

## Restoring

The first design had a restore be a standby. A standby catches up at 145,000 to 183,000 commits a second, and writes everything twice and then checkpoints it, so I did not build that. Changes are instead sorted by the base's
part, and each page is built once in memory and checked once. Only its last change's checksum is needed for that, but any commit may be the last, so all are stored.

## Figures

The gateway at 2 GB and 25,000 commits a second with faults, on an idle machine of 32 cores. Three runs without an archiver took turns with three in which one started beside the writers. Two of those had the archive in memory,
standing for another disk. The first 13 s have the base, and the next 18 s only the log.

| | no archive | in memory | on the database's disk |
|---|--:|--:|--:|
| p99 during the base, ms | 1.47 to 1.62 | 2.36, 2.39 | 6.68 |
| p99 after it, ms | 1.11 to 1.20 | 1.64, 1.67 | 2.05 |
| longest lag, s | | 1.06, 1.07 | 1.08 |
| the base restored, MB/s | | 791, 836 | 610 |
| 815,000 more commits add, s | | 0.74, 0.79 | 0.64 |

So the lag meets its target, and the log is restored at a million commits a second, four times its target. **The writers' p99 is 1.5 times, where 1.2 was wanted,** and more on one disk. The log's file was growing
all that time, to 1.5 GB against 0.67, and each new segment is written with zeros and synced. I suspect that, which ends once the kept log is full, but no run was long enough to show it.
**A base is restored at 0.3 to 0.4 of the disk's speed,** where half was wanted: `dd` wrote 2.0 and 2.2 GB/s, and 0.34 on blocks that were never used. One thread fills, seals and writes every image, 32 KiB at a time.
Keeping the buffers between parts took a restore of 1 GB in memory from 1.8 to 2.0 s down to 1.3 to 1.8 s, on a busy machine.

## What the tests found

- libcurl 7.88 calls an answer whole if the connection ends among its headers. The archiver took the empty head for a damaged one, forgot where it was, and left a gap, in about one run in five of the test with faults. Now the client looks for the
  headers' end, and a lost head costs only a listing.
- A database that is restored and archived again has its last commit under two digests, which made a point ambiguous.

## Not built

- A base that goes on after a kill. Deltas can be applied twice, so parts from different snapshots would do. For now an archiver that never lives for a base's length never finishes one, and its status says so.
- Bases of only the changed pages, and merging old log objects. A week at one object a second is 600 pages of listing for each restore.
- A standby that catches up from the archive.
