# The targets for scale, one by one

"Idle" means a guest of 32 cores that ran nothing else. Its host was short of processors in the runs marked †, by 16 to 147 core-seconds each. "Busy" means a shared one, with a load of 50 to 110.
A figure is one run unless several are shown. **The largest file in any of these runs had 10 GB.** What is said of a terabyte is extrapolated.

| target | latest figure | | what was tried |
|---|---|---|---|
| Scattered overwrites of 4 GB under 1 GB do not fall, and reach half of what the disk allows | Idle†: 43, 39 and 45 thousand rows/s in three periods of 10 s. Busy, at 3/8 of that size for 80 s: from 31 to between 16 and 24 | missed | [Sorting the log](sweeps-beyond-memory.md), and [five things below](#overwrites-beyond-memory) |
| Checkpoints keep up with 250,000 commits/s | 299,000 in 0.4.0. Now, idle† on 5 GB: 217,000 from eight writers, through 27 resets | met once | [The same](sweeps-beyond-memory.md) |
| The last close takes at most 2 s | After those overwrites, idle†: 0.76 s. Busy, on the smaller file: 1.0 and 1.6 s | met | A last checkpoint only adds bundles |
| The gateway with faults holds 25,000/s on five times its memory, with p99 within 5 ms: fresh at 40 GB | Not run. At 10 GB in 0.4.0, p99 was 2.6 and 20 ms, and 1.4 to 3.1 after the first second | not shown | |
| The same, aged at 5 GB | Idle†, after 2.6 million commits: 24,400/s, up to 1.8 s behind | missed | [Fewer handovers](footprint.md) |
| There it has twice RocksDB's rate | Saturated for 10 s: 16,800† with p99 of 8.9 ms. RocksDB, freshly loaded and on a quieter host: 14,500 with 40 ms | missed | |
| A checkpoint costs 20 times less at a terabyte's density | 12, 18 and 22 times on 2.5, 5 and 10 GB; 15 times over 1,000 checkpoints | nearly | [Trays](trays.md) |
| Beside 4,000 idle processes, 200 open in 0.5 s, with no idle CPU | 0.19 to 0.20 s, and 0.016 cores, in 0.4.0 | met | [Shared locks](crowds.md) |
| 4,000 workers have at most 1.5 times the p99 of 48 | Idle, without faults: 108, 7.9 and 16 ms. Earlier, idle† with faults: 21,800/s and 7.6 s behind, against a p99 of 3.6 ms. In 0.4.0: 7.4, 14 and 2,550 ms, against 1.2 to 1.8 | missed | [Below](#thousands-of-workers) |
| Open, commit once and close at twice SQLite's rate | Idle†, visits/s against SQLite's best: alone 111 to 117 and 598 to 631; 16 at once 1,932 and 919; 200 at once 1,015 and 1,088 | met only for 16 | [Fewer syncs and extents](short-and-small.md#nine-syncs-and-one-segment) |
| Loads take LMDB's time, and large values read within 1.5 times that | In 0.5.0, sorted loads beat LMDB, and random large values took twice its time. Those read in 2.6 to 4.5 times its time | met for sorted loads | [Written once](written-once.md) |
| An open database of one row takes 2 MB of disk and 1 MB of memory, and 1,000 open | 1.14 and 0.31 MB each, with two threads for all 1,000. Under a limit of 1,024 descriptors, 202 open | met, given 5,010 descriptors | [Small databases](short-and-small.md#a-thousand-databases) |
| 100,000 cold puts take 3 s | Idle†, on 4 GB and not 10: 2.4 and 2.1 s. `get_many` exists | met | [Reading ahead](written-once.md) |
| `check` runs at the disk's speed | Idle†: 5.5 GB in 5.8 s with its eviction, where direct reads gave 2.2 GB/s. On a disk of 1.1 GB/s it kept up | met up to 1 GB/s | [Threads](parallel-check.md) |

## The hour

[The command](../docs/reference/benchmarks.md#an-hour-at-scale) runs 1,000 workers at 5,000 commits a second on 7.2 GB, under 1.44 GB, with faults and one snapshot held. All attempts were on the busy machine.
The workers' own memory and the kernel's for them take 1.2 GB of that limit, so the files have about 0.2 GB of cache.

The kernel ended two attempts in their second minute, and a third in its 49th, by killing a worker for want of memory. [Five causes](footprint.md#a-thousand-processes-under-a-memory-limit) were mended, and the limit was not changed.
Until then the third had held its rate for 47 minutes, and no worker had seen a wrong answer. It never came to its final check.

| its minutes | p99 of each, ms: median; worst | side files, MB | old versions, MB | the machine's load |
|---|--:|--:|--:|--:|
| 1 to 10 | 31; 118 | 738 | 15 | 66 to 85 |
| 11 to 20 | 17; 85 | 738 | 16 | 64 to 96 |
| 21 to 30 | 16; 83 | 738 | 17 | 66 to 87 |
| 31 to 40 | 48; 91 | 738 | 18 | 70 to 109 |
| 41 to 47 | 41; 180 | 738 | 19 | 76 to 96 |
| 48 | 3,523 | 789 | 19 | 202 |

**A fourth attempt, with commit f8fd6b775, lasted the hour, held its rate, and had every answer right.** It made 17,981,894 commits through 3,600 kills and 18,000 pauses. Its p99 was 20 ms, and its p99.9 was 1.0 s.

| its minutes | p99 of each, ms: median; worst | side files, MB | old versions, MB | the machine's load |
|---|--:|--:|--:|--:|
| 1 to 10 | 13; 86 | 243 | 4.2 | 41 to 123 |
| 11 to 20 | 15; 2,382 | 327 | 4.5 | 94 to 196 |
| 21 to 30 | 14; 124 | 428 | 4.7 | 110 to 207 |
| 31 to 40 | 20; 106 | 503 | 4.8 | 162 to 260 |
| 41 to 50 | 15; 44 | 596 | 4.9 | 83 to 234 |
| 51 to 60 | 13; 39 | 671 | 5.1 | 48 to 90 |

So p99 was no worse at the end, but **the side files were five times as large as after the first minute,** and had not levelled off. That fits [the window that widens with the commits](narrow-window.md), which the third attempt lacked.
They stayed below that attempt's 738 MB, and [a scale model](bugs/side-files-grew-beside-a-long-reader.md) levels off. The stall in the twelfth minute was not traced.

## Overwrites beyond memory

The rate follows the reads that miss the kernel's cache. A row of a fresh file costs its writer 3.7 KB of them. Once the bundles outgrow the cache it costs 5.5 to 6.6 KB, and the sweep reads 2 to 7 KB more.
These were tried on the busy machine, with 16 threads, 1.5 GB and a cap of 375 MB (commit 493c4f901).

| | thousands of rows/s | the writer's KB a row |
|---|--:|--:|
| no change | 17.1 | 6.6 |
| ask for the image before reading the bundles | 17.3 | 6.5 |
| and for the whole bundles | 17.1 | 6.5 |
| and only for their tables of offsets | 16.9 | 6.4 |
| drop blocks from the cache once a root has freed them | 10 to 20 | 5.4 to 8.9 |
| drop each image's block after reading it, to leave the cache to the bundles | 13 to 22 | 5.1 to 7.9 |
| the last two together | 18 to 25 | 5.1 to 7.1 |

The first four took turns of 0.1 s in one run. The others are periods of 5 s in runs of their own. We had expected the overlap to hide a third of the waits, but that disk was short of requests and not of time.
Only 185 MB of the cap was left for the main file, so no policy could have kept bundles of up to 375 MB. Smaller bundles would need more rewrites, which [was worse](sweeps-beyond-memory.md).

## Thousands of workers

The 4,000 workers were behind from their first second, and never caught up. A commit took 1,120 µs of processor time, against 167 among 48.

We could not repeat that size, and 600 saturated workers on six cores do not collapse. But a fifth of their profile was sleeping and waking. Those who wait for the log's zeros looked every 0.1 ms, and those who wait for a flush every 3 ms.
By arithmetic 4,000 of either kind need all the cores, and so starve the one that they wait for. Beyond 512 slots, both naps now grow with the crowd.

| 600 workers, busy, in turn | thousands of commits/s | context switches a commit |
|---|---|---|
| before | 18.5; 24.1; 23.0; 19.5 | 4.3; 3.1; 3.1; 5.4 |
| longer naps for flushes only | 23.9; 22.3; 23.6; 29.1 | 3.6; 3.6; 3.3; 2.6 |
| before, a second series | 13.9; 22.6; 27.7 | 5.5; 3.6; 3.4 |
| for zeros too | 15.6; 23.5; 36.4 | 3.4; 3.0; 2.7 |

Those gains are near the noise. On commit f44051864, 4,000 workers then [held 25,000/s in three runs of 10 s](performance-history.md#saturated-and-crowded-in-06), with a p99 of 108, 7.9 and 16 ms.
Those had no faults and a quieter host than the run that collapsed, so **they do not show that the naps are the cure.**

## The side files' growth, explained

The growth in the hour's run comes from [the window](narrow-window.md), and not from the held snapshot. One writer made 400,000 small commits on 0.6.0, with segments and `checkpoint_bytes` at a sixteenth of their defaults.

| the log in MiB, after each 40,000 commits | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| beside a held snapshot | 46 | 71 | 96 | 120 | 152 | 176 | 207 | 210 | 211 | 211 |
| with none | 44 | 68 | 96 | 123 | 148 | 181 | 204 | 216 | 216 | 216 |

It levels off once the window has its full width, and `log_bytes_max` bounds it in any case. The hour's run was not repeated.
