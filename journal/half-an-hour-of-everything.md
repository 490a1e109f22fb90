# Half an hour of everything

**The problem.** With 1,000 processes and five times as much data as memory, 0.9.0 never came back from its second overload. Each worker grew by about 1 MB and kept it, which took the cache that all of them share.
**It now comes back from both, and memory and the side files level off.** Every run that was checked gave right answers. The short trials of precedence and of delays were not checked.

## The half hour

The job has 1,000 processes with faults, a snapshot held throughout, and reports of 20,000 rows a second. It is offered 10,000 commits/s, and 60,000/s for 30 s from seconds 420 and 1,020.
Each run had a guest of 8 cores, of the kind in [where-the-time-goes-on-three-hosts.md](where-the-time-goes-on-three-hosts.md), since a shared machine's disk and cores could not tell whether it levels off. Each figure is from one run.
The first run was on another day, and the guests' hosts took 16%, 11% and 3% of their time, so the rates do not compare closely. The build of the last two had everything below, and the shorter list of dropped pages.

| seconds | commits/s | p99 of each 10 s: median and worst | side files, MB | the workers' own memory, GB | the file's cache, GB |
|---|--:|--:|--:|--:|--:|
| **Before, 16 GB under a cap of 3.2** (31f3ec33) | | | | | |
| 20 to 420 | 9,990 | 42 and 103 ms | 340 | 1.1 | 1.6 |
| to 590, with the first overload | 18,800 | 30 and 52 s | 990 | 1.8 | 0.7 |
| to 1,020 | 9,990 | 55 and 151 ms | 990 | 1.6 | 1.0 |
| to 1,200, with the second | 14,800 | 69 and 91 s | 1,030 | 2.1 | 0.4 |
| to 1,800 | **6,150** | **198 and 365 s** | 1,030 | 2.2 | 0.3 |
| **Now, the same** | | | | | |
| 20 to 420 | 9,990 | 17 and 115 ms | 390 | 0.84 | 2.0 |
| to 460, with the first overload | 47,400 | 6 and 8 s | 790 | 0.90 | 1.9 |
| to 1,020 | 9,980 | 100 ms and **6.6 s** | 790 | 0.91 | 1.9 |
| to 1,080, with the second | 34,900 | 17 and 27 s | 840 | 1.08 | 1.7 |
| to 1,800 | **9,980** | **7.3 and 424 ms** | 840 | 0.89 | 1.9 |
| **Now, 10 GB under 2, with no privilege to take precedence** | | | | | |
| 20 to 420 | 9,990 | 5.1 and 11 ms | 650 | 0.79 | 0.85 |
| to 490, with the first overload | 31,300 | 20 and 31 s | 950 | 0.87 | 0.75 |
| to 1,020 | 9,980 | 6.0 and 30 ms | 950 | 0.89 | 0.73 |
| to 1,100, with the second | 28,700 | 20 and 39 s | 950 | 0.93 | 0.68 |
| to 1,800 | **9,980** | **7.8 and 48 ms** | 950 | 0.86 | 0.74 |

Before, 936 calls gave `busy` and 2.9 million arrivals were never served. At 10 GB under 2, the kernel killed a worker at second 500.
Now each run made 21 million commits with no refusal, and at most 14 workers had extra threads at any sample, where 890 had.

**The second run's middle was bad**, and from second 820 to 850 it fell 6 s behind with no overload. Its memory and log did not move, its disk took up to 1 s for a sync, and the other guest showed nothing like it. So we blame its host, but have not proved that.

## What a worker kept

It was reproduced on 4 cores of a busy machine: 10 GB under a cap of 1.1 to 2 GB, offered 50,000/s for 20 to 60 s. A log of threads' starts, each worker's mappings, and a list of its live allocations gave this.

| cause | size | change | by itself |
|---|---|---|---|
| Sweeps, zeros and the flush thread each fell to whoever had just committed. In one minute they started 222, 151 and 219 threads | 0.3 to 3 MB of heap. A sweep also maps the log, which takes up to 2 MB of page tables | Only *deputies* take those calls (`src/checkpoint/deputy.h`) | Workers with extra threads after a short overload: 430 before, and 15 now |
| Tending the door cleared a buffer of 64 KiB, on a thread with its own heap | 136 KB in every worker | It is not cleared | These two, the next, and half the cached pages took the workers from 840 MB to 560. With all 64 pages the half hour began at 790, against 1,100 |
| A lane kept each index block of the map that it had read | 76 KB on 10 GB, and in proportion | A slow lane of a large crowd keeps two for each level | |
| Its list of dropped pages is sized for a full cache | 32 KB | **Not kept**, since the cache's memory was rearranged meanwhile | |
| It caches 64 pages | 275 KB | **Not changed.** With 32, two runs made 27,300 and 24,600 commits/s, against 28,900 and 26,700 | |

A worker still takes about 0.85 MB, and 0.25 in the kernel, which is nearly all page tables. About 0.2 MB of the first is the benchmark's own. An overload adds about 0.1 MB, of which we saw buffers for flushes and for long chains.

| option for the threads | verdict |
|---|---|
| `malloc_trim` after a sweep ([the patch](trials/trim-after-sweeps.patch)) | **A wrong guess.** The workers had 1.66 GB, against 1.74 |
| A newcomer starts one only when a sweep is late, at most four times a second | That was 0.9.0. It bounds the rate, and in an overload a sweep is always late. Zeros and flushes had no such rule |
| End a thread that is idle | Not built. The C library keeps its heap and stack, and the page tables stay |
| A fixed number of posts, and a bell to call their holders | Not built. It needs a rule for when a holder counts as dead, paused or too slow |
| **A committer becomes a deputy when the log has gone far with no deputy's commit** | Chosen. It is one shared hint, and asks nothing about anyone. The distance is in commits and bytes, so a stall makes no deputies |

A deputy stays one. So if the processes of a crowd take turns at being its only writer, for megabytes each, all come to be deputies as before.

## Why the rate collapsed

The first guess was that the log's second copy filled the cache. It had 23 MB of it, and the first copy 342.

Among some 200 runnable threads, **the sweep waited for a core three to six times as long as it ran.** So the backlog grew to the cap, 470 MB, which was more than the cache. The sweep then read the log from the disk, once for each 32 MiB that it sorted.
That pushed out the main file, which at worst had 17 MB cached. These runs have deputies, a window of 128 MiB as in a long session, and about 0.15 GB of cache. Each is one run of 40 to 45 s.

| the sweep | thousands of commits/s: mean, and worst 5 s | the log, MB |
|---|--:|--:|
| as it was | 18.6 and 9.8 | 960 |
| takes precedence after a slice, if commits are delayed | 18.3 and 12.6 | 920 |
| before the slice, since a holder's first is the one that lists or sorts | 19.0 and 16.6 | 740 |
| **before the slice, if it is a quarter late** | **19.2 and 16.5** | **610** |
| always | 22.3 and 20.8 | 540 |
| has a window of 32 MiB, and delays commits in full at 64 | 21.6 and 18.6 | 300 |

Precedence at all times would let a sweep with time to spare hold up commits, and a narrow window costs a slow disk more requests. Neither cost was measured, so neither was chosen. It is only for large crowds, where it was timed.

**Without the privilege, the log still grows to its cap in an overload.** [Delaying commits earlier](trials/narrow-room-in-a-crowd.patch) needs none. In two pairs of runs it held the log to 560 MB against 960, and made 15.9 and 14.0 thousand against 14.9 and 13.4.
It was left out, since it halves what a slow disk can absorb, which was not timed.

## Larger crowds, on such a guest

**4,000 workers** with faults, on 0.5 GB at 15,000/s, ran eight times each for 6 or 20 s, in turn with 0.9.0. Every run of both fell behind as all made their first commits together: by 0.4 to 2.6 s now, and 0.5 to 1.4 before. All caught up within 6 s, and most within one.
Later p99s were mostly 1 to 30 ms, and at worst 461. So a fall of seconds was seen only at the start, whose cause was not traced.

**2,000 saturated workers** with faults made only 3,000 to 8,000 commits/s, with both releases, on the guest whose host was busy and just after 18 GB had been deleted. That was not looked into.

**Thousands killed at once.** A probe read the scheduler's counts around each commit of one survivor. All of its slowest commit was spent waiting for a core, and none in a lock or asleep.
That took 65 to 155 ms for 3,000 idle handles and 670 for 6,000, against 60 for processes with no handle. So the cure is to make a death cheaper, for which [crowds.md](crowds.md#what-is-left) has an idea. Nothing was changed.

## A minute of twice the load, on 4 cores

This is `wharf-crowd --seconds 60 overload`, at 31f3ec33. No call gave `busy`.

| processes | saturated, commits/s | of that, when offered twice as much | longest pause | p99 before; in the first whole 10 s after the backlog |
|---|--:|--:|--:|--:|
| 48 | 40,700 | 99% | 14 ms | 4 to 113 ms; 31 |
| 2,000 | 27,700 | **79%** | 328 ms | 7 to 52 ms; 17 |

The aims are 80% and 1 s, so 2,000 miss the first by a point. Their rate wandered between 53% and 129% while they worked off the backlog. Rows of 10 s cannot show whether the p99 is back within 5 s.

## The aged file on five times its memory

S = 5 was aged by 60 million commits, to 13 GB with its events, and then ran on 8 cores under a cap of 2.6 GB, with 48 processes and faults. Each run began with an empty cache, and every answer was right. This build was of an hour after 31f3ec33, with the patch for `malloc_trim`, which does nothing for so few processes.

| in order | commits/s | p99, ms | p99 of each 10 s, ms |
|---|--:|--:|---|
| 25,000/s for 150 s | **did not hold** | 7,250 | 4,200 to 10,200 in the first minute, and then 2.2 to 14 |
| saturated for 70 s, a burst by its backlog | 69,100 | 1.75 | 1.3 to 2.7 |
| 25,000/s for 130 s | held | **2.75** | 96 in the first, and then 1.2 to 3.2 |

So the aim of 5 ms was met in one run of two. Why the first fell behind is not known. No report outlived the faults in the first two, and RocksDB was not run beside it.

**That minute did not come again** on the half hour's file of 16 GB, which had taken 21 million commits, under a cap of 3.2 GB. With 48 processes at 25,000/s from an empty cache, p99 was 495 ms in the first 5 s, 120 to 145 up to second 20, and then 3 to 24.
The disk served 24,000 reads a second at first, of 0.17 ms each, and a third as many once the cache was warm. A worker waits for each of its reads, so slower reads or a file with more bundles would lengthen that. It is the likely cause, and not a proved one.
