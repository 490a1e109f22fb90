# Half an hour of everything

**The problem.** Overload, crowds and age had each been timed for some seconds, on shared machines. These runs had a guest each, of the kind in [where-the-time-goes-on-three-hosts.md](where-the-time-goes-on-three-hosts.md). Each figure is from one run.
**The half hour is missed: every answer was right, but the database did not come back from its second overload.**

## The half hour

Commit 31f3ec33 ran on 8 cores, of whose time the guest's host took 16%. It had 1,000 processes with faults, a snapshot held throughout, and reports of 20,000 rows a second. Five times its memory saturated at 29,500 commits/s,
and 25,000/s did not hold. So it was offered 10,000/s, and 60,000/s for 30 s from seconds 420 and 1,020.

**With 10 GB under a cap of 2 GB, the kernel killed a worker** at second 500, and the run ended unchecked. The workers' own memory was then 1.54 GB, the kernel's 0.32, and the file had no cache left. This is the second run, with 16 GB under 3.2:

| seconds | commits/s | p99 of each 10 s: median and worst | side files, MB | the workers' own memory, GB | the file's cache, GB |
|---|--:|--:|--:|--:|--:|
| 20 to 420 | 9,990 | 42 and 103 ms | 340 | 1.1 | 1.6 |
| to 590, with the first overload | 18,800 | 30 and 52 s | 990 | 1.8 | 0.7 |
| to 1,020 | 9,990 | 55 and 151 ms | 990 | 1.6 | 1.0 |
| to 1,200, with the second | 14,800 | 69 and 91 s | 1,030 | 2.1 | 0.4 |
| **to 1,800** | **6,150** | **198 and 365 s** | 1,030 | 2.2 | 0.3 |

All 18 million commits were right, through 1,800 kills and 9,000 pauses. The side files levelled off, and the held snapshot kept at most 35 MB. But some spans of 10 s made only 137 commits a second, 936 calls gave `busy`, and 2.9 million arrivals were never served.

**What stands in the way.** A worker grows under overload and does not shrink, so the cache that all of them share goes, and the rate falls below the usual load. That keeps them overloaded.
In a third run, two minutes into its first overload, 890 of 990 workers had started background threads. One with none had 3.0 MB of private pages, counting those that it shares with its parent, and 0.3 MB of page tables. One with three had 3.7 and 0.7.
So leaving checkpoints to the few that have done them does not hold under overload. Those threads ending when idle, or a bound on how many processes may have them, is what to try next.

**A wrong guess** was that the C library kept what sweeps had freed. `malloc_trim` did give back 0.3 to 1.5 MB of three large workers on another machine. But that third run called it after each turn at sweeping ([the patch](trials/trim-after-sweeps.patch)),
and its workers had 1.66 GB at second 530, against 1.74. It was falling further behind, and was stopped at about second 600.

## A minute of twice the load, on 4 cores

This is `wharf-crowd --seconds 60 overload`, at the same commit. No call gave `busy`.

| processes | saturated, commits/s | of that, when offered twice as much | longest pause | p99 before; in the first whole 10 s after the backlog |
|---|--:|--:|--:|--:|
| 48 | 40,700 | 99% | 14 ms | 4 to 113 ms; 31 |
| 2,000 | 27,700 | **79%** | 328 ms | 7 to 52 ms; 17 |

The aims are 80% and 1 s, so 2,000 miss the first by a point. Their rate wandered between 53% and 129% while they worked off the backlog. Rows of 10 s cannot show whether the p99 is back within 5 s.

## The aged file on five times its memory

S = 5 was aged by 60 million commits, to 13 GB with its events, and then ran on 8 cores under a cap of 2.6 GB, with 48 processes and faults. Each run began with an empty cache, and every answer was right. This build was of an hour later, with that patch, which does nothing for so few processes.

| in order | commits/s | p99, ms | p99 of each 10 s, ms |
|---|--:|--:|---|
| 25,000/s for 150 s | **did not hold** | 7,250 | 4,200 to 10,200 in the first minute, and then 2.2 to 14 |
| saturated for 70 s, a burst by its backlog | 69,100 | 1.75 | 1.3 to 2.7 |
| 25,000/s for 130 s | held | **2.75** | 96 in the first, and then 1.2 to 3.2 |

So the aim of 5 ms was met in one run of two. Why the first fell behind is not known. No report outlived the faults in the first two, and RocksDB was not run beside it.
