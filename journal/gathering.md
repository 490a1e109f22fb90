# The cycle of a slow disk

**The problem.** With 1 ms syncs and a cap of 3,000 requests a second, only one flush fits at a time, so all writers must share each ([flush-cycle.md](flush-cycle.md#when-to-flush)). The cycle is
then serial: the sync, every writer's next transaction, the write. 48 saturated processes made 68% of the ideal rate. At 25,000/s each is busy four fifths of the time, so by arithmetic
1% off the cycle is about 5% off p99.

Figures are for the gateway on 5 GB and 24 cores. Variants took turns every 50 to 200 ms within a run.

## The resident's share

| saturated, two runs | cycle, µs | commits/s |
|---|--:|--:|
| before | 1,445; 1,450 | 31,396; 31,304 |
| a waiter who comes during the gathering is the usher, so none need be woken | 1,416; 1,427 | 31,947; 31,786 |
| the write is rehearsed just before the last ones come, and then takes 13 µs, not 33 | 1,432; 1,426 | 31,744; 31,871 |
| **both** (663668a) | **1,404; 1,397** | **32,321; 32,474** |

The first of these was [later deleted](flush-budget.md#each-part-of-the-tuning-turned-off). The rehearsal writes everything twice. Writing only the rest would save a few µs more, but would change the code on which safety rests.

Another 13 µs was the benchmark's own: it read a link in `/proc` within a third of the syncs (f81fe3c).

**How long to wait for stragglers made no difference.** Five rules that give up sooner shortened the cycle at 25,000/s by up to 33 µs. But those who are left behind lose a whole one, and the mean wait was
4.18 to 4.37 ms against 4.18. Waiting twice as long lost 1% when saturated.

**Two groups that overlap** would hide the transactions behind each other's sync. That needs at least 2,860 requests a second for the flushes alone, so it was not built.

## With no resident

A flusher that may not spin used to nap until the others were back, and on busy cores it was often late to wake: 106 to 139 µs after the last had come, on average. Now all sleep, and the last to come flushes.

| ten writers and 0.35 ms syncs: a commit over a lone writer's | the flusher waits | **the last one flushes** | and has an usher |
|---|--:|--:|--:|
| 23 idle cores | 1.23 | 1.23 | 1.28 |
| 3 idle cores, two runs | 1.46; 1.46 | 1.37; 1.33 | 1.32; 1.32 |
| 2 idle cores | 1.52 | 1.30 | 1.32 |
| 4 cores, 2 busy | 1.29 | 1.29 | 1.35 |
| 8 cores, 4 busy | 1.16 | 1.23 | 1.19 |
| 8 cores, all busy, two runs | 1.53; 1.72 | 1.45; 1.52 | 1.43; 1.49 |
| 23 cores, 12 busy, two runs | 1.50; 1.49 | 1.47; 1.51 | 1.58; 1.47 |
| 23 cores, all busy | 1.64 | 1.17 | 1.20 |

The usher gained nothing, and was dropped. With half of many cores busy, one writer in ten misses each flush; we take it to have been woken on a busy core. While the guest's host was busy, a wake took 30 to 50 µs,
and most runs of each variant gave 1.6 to 2.3.

## What is left

On a calm guest with 32 cores and 10 GB, 02ff091 made 31,600 to 32,300 commits/s of an ideal 44,000: 72%, against an aim of 75%. That lacks about 50 µs a cycle.

Means in µs, saturated on 40 GB, with a trace of every commit that itself cost about 4%:

| | measured | in the ideal rate |
|---|--:|--:|
| the sync, and publishing it | 1,058 | 1,070 |
| until the first transaction is ordered | 41 | 0 |
| the next 39, at 6.8 each: the commit turn | 264 | 0 |
| the last few, who waited for one of the 24 cores | 69 | 0 |
| waiting for those who did not come | 27 | 0 |
| the write | 15 | 0 |
| **the cycle** | **1,474** | **1,070** |
| writers in each flush | 45.2 | 47 |

So what is left is the [commit turn](turn.md): each µs off it is 3% more commits.
