# What is left of the main job's tail

**The problem.** Release 0.5.0 missed every aim for p99 at a fixed rate, and one run suggested that it was slower than 0.4.0. This follows [the first look at the tail](tail.md).

**What was chosen.** [A session's log starts short](narrow-window.md), and the resident holds its post when every core is busy. The aims for p99 are still missed, and each has its budget below.

**How we looked.** Every commit and flush was traced (4d467923), on guests of their own with 32 AMD EPYC cores, ext4 with no journal and a virtio disk of one queue. Every answer was checked, and runs at a fixed rate had faults
unless their rate is under 25,000/s. Variants took turns every 50 to 300 ms within a run, except where whole runs are listed. Times are in µs, and *turn p99* is the p99 of the median turn.

## Release 0.5.0 against 0.4.0

| 4 GB, 22 s, in the order run | 0.4.0 | 0.5.0 | 0.5.0 | 0.4.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| p99 | 1,150 | 1,880 | 1,460 | 1,560 | 1,360 | 1,520 |
| the floor's p99 | 325 | 446 | 384 | 476 | 408 | 451 |
| p99 over the floor's | 3.5 | 4.2 | 3.8 | 3.3 | 3.3 | 3.4 |
| p50 over the floor's | 2.0 | 2.0 | 2.1 | 1.8 | 1.9 | 2.0 |

The disk's speed changed by half between runs, and both releases followed it. Nothing like the earlier 3,830 came again. Only 0.5.0 was traced, and these runs cannot rule out that it is a tenth slower.
Our suspects were cleared within one run. With 0.4.0's check of the files in place of the access lists, turn p99 changed by +53 while the log grew and -8 afterwards. Without the sweep's naps it changed by -68 and -25. Diagnostics had no switch.

## The local disk

A commit's means were 52 for its timer, 63 for its transaction, 89 for the rest of the flush before, 170 for its own, and 32 for the wake. A trace of the block layer, which slowed it a little, divides a cycle so:

| | µs |
|---|--:|
| the note, the wake, and copying both copies to the page cache | 21 |
| sending two writes, of which 14 are the exit to the host | 26 |
| the disk's answer. The usher is called and the files are looked at meanwhile | 55 |
| from that interrupt to the request for a cache flush, by way of a kernel thread | 23 |
| the exit to the host | 16 |
| the disk's answer | 26 |
| from that interrupt to the return of `fdatasync` | 10 |

Only the first row is the engine's, and the note has since lost 5 of it. **So the cycle cannot get much shorter through the page cache,** and [direct writes lost](tail.md#shortening-the-cycle-nothing-was-kept).
On 4 GB p99 was 1,120. A replay gave 1,010 with no slow flush, 1,062 with no slow wake, 1,087 with no slow stage near a sweep's write, 1,104 with no lost resident, and 883 with no slow stage at all. Twice the floor was 860.

A commit that is queued behind its process's last one just misses the next flush, and takes two cycles. So we tried again to hold the flush for those, this time by counting exactly who had begun.

| 10 GB | cycle | p50 | turn p99 |
|---|--:|--:|--:|
| **as it is** | **171** | **413** | **962** |
| the flush waits up to 50; 80; 100 for queued writers that have begun | 193; 198; 223 | 430; 433; 447 | 1,025; 1,020; 1,033 |
| up to 80, for any writer that has begun | 200 | 431 | 1,093 |
| waiters are woken about 55 earlier | 178 | 424 | 1,037 |
| a waiter that shares a core moves itself to a free one | 176 | 420 | 1,014 |
| a waiter is bound to its core while it sleeps | 174 | 404 | 982 |

By arithmetic we had expected holding to take a tenth off p99. We do not know why it did not. On 40 GB, a patience of 1 ms with a stalled resident added 17, and a core of its own for each sleeping waiter 8.

## The cloud disk

The slowest hundredth waits for its own process's earlier commits, and for nothing rare. In the first six seconds of a run, no sync but one took over 1.7 ms, so the cap's throttling played no part; that one took 51 ms, as if its process had been stopped.
p99 was 19,050. A replay gave 18,120 without zeroing, 18,680 with no lost resident, and 14,670 with no slow stage at all.

The cycle of 1,475 was 1,053 for the sync, 336 for 31 queued writers to come back, 37 for the look at the files and the note, 27 for the write and 14 to call the usher. The aim needs about 1,300.

We had blamed the 336 on writers that share cores. So waiters were made to move to free cores during the sync, and were woken earlier. They then ran on 26 cores in place of 16, and nine in ten had returned after 58 in place of 151.
But the next flush began after 299 in place of 321, and the CPU a commit doubled. **They came back about 5.5 apart, which by our reading is the commit turn under contention.** That is what would have to halve.

Holding the flush for all who had begun, up to 400, took turn p99 from 15,900 to 18,300. The post changed neither the sync nor the cycle. Neither was kept.

## Busy cores

With a busy loop on each core, the rate did not hold. One sync in a hundred took 6 ms, and one wake in a hundred 5 ms. The kernel had gathered all 47 writers on three or four cores.
A small program showed the rule beside one loop. A thread that runs for less time than it sleeps gets its core back in 20. One that runs for longer at times waits for the next tick, which is 4 ms away. Asking for a short time slice changed neither.

| 25,000/s for 6 s beside 32 loops, two runs each | thousands of commits/s | p99, ms | the mean sync | cores that the writers used |
|---|--:|--:|--:|--:|
| before | 13.5; 18.2 | 2,316; 1,309 | 827; 698 | 4; 4 |
| nobody spins, and an idle resident stays | 17.2; 19.9 | 1,611; 1,086 | 651; 674 | 4; 5 |
| the resident is bound to the core that it is on | 14.9; 23.9 | 1,874; 566 | 817; 578 | 6; 6 |
| **it is bound to the interrupts' core** | **25.7; 24.8** | **532; 42** | **257; 162** | 8; 12 |
| the second and the fourth together | 24.8; 25.8 | 199; 221 | 291; 266 | 8; 7 |

Steal was 6% in the first runs and 1.4% in the second. With none, the first row had a p99 of 713 ms, and the last 8.5, against a floor of 2 to 3.

Binding at every short pause in spinning seemed to cost 200 saturated processes 8%, and took turn p99 beside 32 readers from 7.8 to 13.5 ms. So the resident holds its post only once that pause has grown to 64 ms.
In runs of 5 s beside the loops, at a steal of 6%, that finished form had a p99 of 685 and 140 ms, and the two runs without it between them 936 and 1,061. **So it helps, but the rate still does not always hold.**
At a steal of 25% it took 200 saturated processes from 65,000 to 73,000 commits/s. Beside 32 readers the main job then fell behind, with it and without.

These lost, or gained too little. Their rates are of 47 saturated writers beside the loops, which made 39,000 to 45,000 commits/s.

| | rate |
|---|--:|
| waiters wake by their own timers, so that nobody draws them to its core | -7% |
| the resident naps for as long as it has run, to stay within its share | -33 to -41% |
| a stalled resident is taken over after 1 ms | -9% |
| the resident polls for its write | -2% |
| it wakes two waiters, and not four | +3% |
| it does not gather | +5% |
| each waiter sleeps bound to a core of its own, which changes the application's threads | +9% |

**A host that is short of processors was not cured.** We could not make one at will. It has the same cliff: once a cycle passes about 1 ms, 47 writers can hardly make 25,000 commits/s, and their queues grow.
A disk with several queues has no post, and was not timed.

## Each part of the tuning, turned off

The rule was to delete what gains under a tenth everywhere. **Nothing was clearly so, and nothing was deleted.**

| without | where it matters most | costs | elsewhere |
|---|---|--:|---|
| the usher | turn p99 on the cloud disk | +60% | +26% on 40 GB; +3% with 200 processes |
| the timekeeper | the rate of three writers, with 1 ms syncs | -29% | |
| the resident's gathering | the rate of ten writers | -11% | nothing at 25,000/s |
| the queue for zeros | turn p99 while a log grows | +11% | |
| the post | turn p99 at 25,000/s | +10% | and see above |
| a sweep's naps | p99 of 200 processes at 100,000/s; its turn p99 | +21%; +8% | +3% on 40 GB |
| a sweep's offers of its core | the same | +12%; +8% | +8%; +5% on 40 GB |
| the rehearsal of the write | p99 on the cloud disk; its turn p99 | +11%; +8% | nothing at 25,000/s |
| the waiter who stands by | turn p99 at 8,000/s | +4%; +9% | [+17% earlier](flush-budget.md#each-part-of-the-tuning-turned-off). It costs 40 to 50 of CPU a commit |
| polling | turn p99 at 25,000/s | -5% | a lone writer lost 5%, and [a tenth earlier](flush-budget.md#the-cycle) |

We had already prepared the removal of a sweep's naps and offers, which gain nothing on small files. The runs with 200 processes saved them.

## XFS

One run of 14 s on 1 GB, on a loop disk, at a steal of 4%, held 25,000/s with a p50 of 1.6 ms and a p99 of 24. The floor's were 0.44 and 1.0, and turn p99 was 5.2 ms. The mean sync took 356 of a cycle of 700.
The loop disk's share of that is not known. Journalled ext4 on one had [a turn p99 of 4.9 ms](tail.md#what-is-left).
