# An independent check of standbys, the archive and the feed, for 0.6.0

Somebody who had written none of the code repeated the checks of [standbys](standbys-independent-check.md) and of [the archive and the feed](archive-independent-check.md).
Those entries have the method. **It found no loss. It found one wrong error code and two wrong reports, which are fixed.**

## The promises

| the promise | the check |
|---|---|
| A quorum loses no confirmed commit, has one order, and takes back nothing that was seen | Marks and a hash chain, against every host's final state |
| A commit that failed for certain never appears. Tickets and points hold on every host | Every error and answer, against the final state. New: no surviving commit is called lost |
| A fresh read is not stale, a local one is a whole prefix, and no handle goes back | Every read, against all that had returned before it began |
| A host catches up by itself after an old, empty, full or failing disk, damage, or being replaced | The status lists no problem within 45 s, and all hosts end equal and sound. New: no process ends by itself |
| Releases work together through a rolling upgrade | The same, from 0.5.0, under faults |
| A restore gives exactly the time, point, ticket or position, or names the nearest moments | Each writer's own model. Some of the moments that a refusal names are restored too |
| An archiver that stays within the kept log leaves no gap, and `verify` reports gaps and damage | New: no gap after a compaction is excused, and `verify` must fail exactly when there is one |
| What the status calls archived survives a power cut, and pruning keeps its period | Restores straight after the cut, and throughout the period |
| The feed has every change, in order, with its label and old values, and never skips in silence | Tables that are rebuilt from it, against snapshots. New: programs in C and C++ read it too |

Each judge caught planted wrong records: a lost commit, a stale read, a reader that went back, a second order, a time, a point, a row, and dropped erases.
A build without the cure of 94baca681 was caught at its first fault. That needs a primary which confirms after its last word to the others, damage under the commits that it must take back, and
a third host that stores nothing. Our first try cut the links between the other two instead, but then nobody is elected.
A build with counters showed that the loads reach grafts (1,273 times), recoveries that skip syncs (406), and recoveries that checkpoint alone in a kept log (103, of which 93 had unconfirmed commits).

## What it found

| the find | the fix |
|---|---|
| On a standby whose flush was slow or failed, a snapshot of `at_least` a confirmed commit gave `outcome_unknown`, which there means that it was lost | b979dc80e |
| After one passing disk error on a standby, the primary's status exited with 1 until etcd's record next changed | b1884b67c |
| A refused restore named a nearest time that could not be restored, for a base that lasted under a millisecond between two gaps. `archive list` still prints such a period's times | aff0bdfe8 |

## The runs

The first column is the frozen engine with those fixes. The others followed later fixes to the engine.
A failover is a change of the host on which writers succeed. It is unplanned if no `switch` was running at any time between the two commits.

| | aff0bdfe8 | f4537e20f | f7c4ec70c |
|---|--:|--:|--:|
| quorums judged | 29 | 28 | 8 |
| **unplanned failovers**; all | **1,134**; 1,450 | **1,099**; 1,249 | 269; 344 |
| confirmed commits; fresh reads | 570,986; 196,667 | 477,612; 166,065 | 155,428; 52,524 |
| hosts killed; paused | 624; 433 | 575; 394 | 188; 83 |
| hosts cut off; in one direction | 672; 456 | 692; 465 | 170; 78 |
| power cuts; etcd down | 195; 143 | 173; 113 | 57; 14 |
| old disks; empty; either, while the other holders were away | 82; 20; 19 | 77; 17; 38 | 38; 15; 11 |
| failing disks; full ones | 98; 39 | 33; 39 | 59; 4 |
| histories given up; machines replaced while they ran on | 59; 36 | 48; 73 | 23; 0 |
| crash loops; rolling upgrades from 0.5.0 | 42; 2 | 41; 2 | 8; 0 |
| **restores that matched**, of as many; those from SeaweedFS | **1,399**; 350 | **1,411**; 348 | 142; 0 |
| archivers killed; paused; power cuts | 117; 135; 39 | 103; 161; 47 | 30; 50; 9 |
| last closes after a compaction, with no archiver running | 9 | 6 | 12 |
| restores that matched across an upgrade from 0.5.0 | 60 | 60 | |
| **rebuilt tables that matched**, of as many: Python; C; C++ | 372; 57; 55 | 400; 71; 70 | 256; 37; 41 |
| under kills; power cuts | 698; 83 | 838; 98 | 507; 51 |
| with large transactions; bulk loads; range erases | 696; 145; 2,802 | 671; 125; 3,426 | 403; 89; 2,078 |

## Runs that did not pass

- **Three runs reported seven stale reads. In each, only an onlooker had seen the newer commit, and the database had no quorum.** Two were lagging clusters, which the table leaves out, and one had not yet run `init`.
  [Promise 2](../docs/reference/promises.md) allows this. The table of freshness in api.md did not say so, and now does. The judge was not changed.
- In one, a relay exited with 4 because the checker had started it before `init` ended. It now waits.
- In one, a relay **of 0.5.0** exited with 4 three times, behind its paused spare. No relay of 0.6.0 did that.
- Two runs of f4537e20f have no verdict, and are not counted. ext4 could not be mounted after a disk that failed every flush had lost its power. The same setup passed on the other two commits.

## Excuses that remain

- A relay may exit while its disk gives errors, and is then restarted. That happened 22 times.
- `poll` may give `outcome_unknown` for a surviving commit if the error names a failed call on the disk.
- `verify` may pass damage to `head/head` or `database/*`. It may also pass a removed object if no gap results, and did so once for a part of a base. We did not look whether that base had been finished.
- A gap is allowed where the archiver was given only 1 MB of kept log.
- Other errors are read by hand: `io` on a failing disk, `no_space` and `snapshot_expired` on a full one, an onlooker's `snapshot_expired`, and a refused increment after an old disk.
- A run fails only after 45 s without progress. Commits twice took 9 s to come back, at a load average of over 150 on 32 cores. We did not trace those.

## Not tried

Real machines, the peak rate (a cluster made under 200 commits a second, counting its outages), databases over about 100 MB, several members of etcd, clock errors, a machine restored with its memory,
power cuts of the S3 server, a member that loses its archive's status file, and sanitizers. All writers were in Python.

## The released engine

Five more fixes followed, to recovery and to elections. The same checkers then ran unchanged on commit 0a644807, for 150 s. Seven quorums made 245 unplanned failovers, with broken copies, old, empty and full disks, crash loops and power cuts.
Two archives gave 136 restores. None was wrong. The feed's check was not repeated.
