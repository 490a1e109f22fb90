# The limits, measured again for 0.9.2

**The problem.** 0.8.0 stopped at its limits, and five aims were set for crowds and deadlines. They had been measured one by one, on differing code. And one long run had left a collapse that nobody had explained: 2,000 saturated workers with faults made 3,000 to 8,000 commits/s.

All runs here are on four cores of a 32-core guest, whose other cores and disk were busy with builds and tests, at a load of 100 to 260. Each figure is one run. Every answer that a run checked was right.

## The collapse

| the gateway, 2,000 saturated workers with faults, as in 0.9.1 | commits/s |
|---|--:|
| on the disk | 35,400, and 31,200 with no faults |
| on the disk, with 0.9.0 | 26,300 |
| in memory | 46,200 |
| in memory, beside eight busy loops on the same cores | 27,500 |
| in memory, with syncs of 10 ms | 14,300 |
| in memory, with syncs of 50 ms | **4,600, with the cores half idle** |

So neither the faults nor the benchmark's restarts cause it. Slow syncs do, through [two limits that were counts for each sync](bugs/slow-syncs-serve-few-of-a-crowd.md). With those cured, the last two rows make 21,500 and 14,000, first seconds included.

**A wrong guess** was that the limit on unflushed commits was all of it. Without that the rate stopped at 7,700, and most waiters still stood in the queue for admission. About twenty of 2,000 were waiting for the log's zeros, and those held the places.

There is a second way to such a figure. With syncs of 10 ms, beside ten compilers on the same cores, the cured code made 6,600 to 7,000. The cores were then never idle, and the workers got about a third of them. That is no bug. The first run had both a busy host and a busy disk, and recorded neither's share.

## The aims

| aim | measured | |
|---|---|---|
| An exclusive job beside 2,000 workers ends within twice its time beside 48 | 1.6 s, and 1.6 s | met |
| So does an update with priority | 4.1 s, and 4.1 s | met |
| 2,000 processes that are offered twice what they can take keep 80% of the rate of 48 | `wharf-crowd overload`: 42,400 against 52,200, which is 81%. The saturated gateway with faults, on the disk, while the test suite shared the cores: 19,700 and 17,100 against 32,400 and 31,900 | **missed by the gateway** |
| They have no pause of 1 s, and no `busy` | 49 to 235 ms in four runs, and none | met |
| Their p99 is as usual within 5 s of the backlog's end | within 1.4 s in each | met |
| 1,500 threads do the same | 7,600 commits/s of 16 KB against 6,800 for 24 threads, no pause over 0.1 s, and no `busy`. They were saturated, so no p99 was taken | met |
| The slowest open among 48 short-lived programs takes 0.5 s | 0.29 s, of 18,871 | met |
| One wake among 5,000 waits takes 0.1 s | 0.09 s | met |
| No call passes 1.5 times its timeout | below | **missed by a large commit on a slow disk** |

Only the gateway's runs had faults.

**The gateway's miss is processor time.** Its cores were never idle, and a commit cost 109 to 122 µs among 2,000 and 56 among 48. In memory that was 89 against 44, and there one commit in ten ran twice, against one in 140, since it waits for admission after its reads.
A short profile of 200 of the workers had 48% of its samples in the kernel, chiefly in switching between processes and in reading pages, of which each of so many caches only 64. With the cores to themselves, 2,000 made 35,400 over a whole run, where 48 had made 34,000 to 45,000 a second until the disk stalled.

One more run of 2,000 ended because a writer had died with no message. The tool did not then say by which signal, and the kernel logged no crash. It has not come again, and its cause is not known.

## Every call against a holder that never lets go

Twenty calls ran through Python with a timeout of 1 s: opens, a close, a backup, a check, a checkpoint, a compaction, a restore, a salvage, a bulk load, large and small commits, and the feed's controls.
The holders were an exclusive transaction, running and paused; a snapshot; a paused load, compaction and backup; and another program's lock on the whole file, which only opens, a restore and a salvage met. Then an exclusive transaction began at each stage of a compaction, a load, a backup and a check, and a snapshot at each stage of a compaction.

| call | waited |
|---|---|
| a compaction that was moving pages | 2.0 s, [which is fixed](bugs/failed-compaction-waits-again.md) |
| a salvage of a locked file | 10 s, which is the default timeout, since it takes none. It then went on |
| a large commit behind an exclusive transaction | 1.4 to 1.6 s. With no holder in its way it spent 0.7 s waiting for a core |
| all others | 1.5 s at most |

## What was left, and why

| bug | what stands in the way |
|---|---|
| A large commit outlasts its timeout on a slow disk | It waits for two syncs or more for each 8 MiB that it stores, and its memory bounds those pieces. To count those waits [would refuse for good](every-wait.md#long-work-beside-others) a commit that is larger than its disk writes in a timeout |
| A deferred commit waits for the disk when a file grows | A record may be ordered only into zeros that are synced, and only once the main file has synced room for it. A burst outruns any thread that prepares those, so only `busy` could take the wait's place |
| Scans stay slow after a killed large erase | Only a commit can merge it. A handle that only reads would have to commit, and [an idle handle's work has just been taken out](bugs/killed-writers-leave-no-checkpoint.md) for harming others |
| Snapshots of hot rows expire below their limit | [It needs a new format](bugs/snapshots-expire-below-the-limit.md) |
| A paused truncate stops newcomers | [Nothing can take back a paused process's next call](bugs/paused-compact-stops-all-commits.md) |
| 4,000 workers fall behind at their first commits | Among 600 processes, a handle's first commit took 460 µs of processor and 16 page faults, and each later one 150 µs and one. The rest goes on its staging buffer, the files' rights and its control group's limits, with no one part over a fifth. That is 1.2 s of a core for 4,000, and does not explain a fall of several seconds. [The benchmark's own start](bugs/benchmark-starves-its-own-start.md) was mended, and the workers still fell 2 s behind, on cores that the test suite shared |

No code was tried for any of these.
