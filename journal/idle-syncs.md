# Work that fits into a slow sync

**The problem.** On the cloud volume each of 47 writers is busy three quarters of the time, so p99 is its own queue, and 30 µs on the flush's cycle is 1 ms of it.
[The last look](last-to-come.md#what-stands-in-the-way) left a cycle of 1,410 µs where the aim of 12 ms needs 1,350. For 1,000 of those every core is idle.

**What was chosen.** Three steps left the cycle. A second thread looks at the files shortly before the sync is due to end, and then keeps the interrupts' core awake. The first waiter to come is the waker, so the flush thread wakes nobody before its sync.

**How we looked.** Every commit and flush was traced ([the trial](trials/idle-syncs.patch)). Unless stated, the runs are the gateway at S=1 on an idle 32-core EPYC guest with Linux 6.18, at 25,000 commits a second with faults, and every answer was right.
Variants took turns of 0.5 s, and each inherits the queue of the one before it. p99 is in ms, and other times are in µs.

## Each step alone

One run of 37 s, without its first two.

| | p99 | the cycle | writers come back | the write | before the sync | the sync | after it |
|---|--:|--:|--:|--:|--:|--:|--:|
| as in 0.9.0 | 14.0 | 1,386 | 269 | 23 | 15 | 1,050 | 26 |
| **all three** | **11.9** | **1,322** | 246 | 21 | 2 | 1,037 | 2 |
| without the pinned core | 12.1 | 1,342 | 252 | 24 | 2 | 1,046 | 5 |
| without the invited waker | 12.4 | 1,342 | 252 | 22 | 14 | 1,039 | 2 |
| all three, and waking 80 earlier, which was left out | 11.5 | 1,318 | 253 | 22 | 2 | 1,037 | 2 |

A shorter cycle has fewer writers with work queued, so they are back sooner too. On eight cores the cycle went from 1,471 to 1,429, and p99 from 18.2 to 15.9.
On four, at 22,000 a second, it went from 1,668 to 1,624, and the median turn's p99 from 23 to 20; the whole p99 was 47 before and 52 after. With fewer cores, or busy ones, there is no second thread.

**The look** follows the rule that a quick disk has had all along: it counts if it began after the write, and at most 0.5 ms before the sync ended. Otherwise the flush thread looks for itself, as before.
So harm that comes in a slow sync's last 0.25 ms or so is now found by the next flush, where this one would have found it. [Looking before a slow sync](guards.md#what-failed) broke that rule, and was refused by a test.
The simulator reaches the new steps, but does not harm files that are in use, so it cannot catch a stale look. The `SlowSync` tests do.

The imitated volume's syncs all take the same time. On one whose syncs vary by more than about 0.25 ms, the look is often too late or stale, and gains less. No real volume was timed.

**A session's first verdict** on its load counted from the machine's boot, so the flush thread came only with the second. And the typical flush grew from 0, so a slow disk seemed quick for its first seven. Both now start from the first flush.
In one run each, the flush thread came after 22 ms in place of 37.

## Whole runs

These lasted 20 s from a new log, with no warm-up, and took turns. *Before* is the same build with these changes switched off. The floor's p99 was 5.7 to 5.9, and the processor time was level, at 183 to 190 a commit.

| | p99 | that of the median second |
|---|---|---|
| before | 14.3; 15.1; 17.6, with 2% of steal | 13.4; 13.9; 16.9 |
| **after** | **12.8; 12.8; 12.5** | 11.6; 12.2; 11.1 |

**So whole runs still miss 12, narrowly.** An earlier set ran on a host that was far short of processors, with steal of 6% to 90%. There p99 was 149, 948 and 1,577 before, and 76, 1,292 and 3,355 after. Each followed its run's steal.

## What lost

These were timed on ten Intel cores in memory, at 23,000 a second, on a busy guest.

| | |
|---|---|
| Each waiter wakes by its own timer, so that no waker is needed | The writers took 433 to come back in place of 360. The kernel then never moves them apart, and the fullest core had 6.0 in place of 5.0 |
| A waiter reads the pages of its last transaction again while it spins | The next transaction took 37 in place of 38 |
| The quick disk's second thread, which spins throughout | Nothing. By our reading it found the core shared, by the database's own writers, so that the flush thread never came |

## What stands in the way on the cloud volume

Of the cycle's 1,322, the sync is 1,037 and the flush thread's own work is 25. The rest is the return of 25 queued writers. They run on only 16 of the 32 cores, three deep on the fullest, at about 80 for each layer.
The guest's kernel is booted with `sched_vcpu_pack=15`, which may be why. No other kernel was timed.

A session's first 0.15 s still has a p99 of 22 to 35. The first commits wait 10 ms for the in-use mark's syncs, and cold transactions then take 80 to 130 in place of 65. Neither was shortened.
These runs are at S=1. At S=40 the checkpoints bring 0.9.0 to 2,900 of the volume's 3,000 requests a second, and a shorter cycle adds about 100.

## The roofline of a quick flush

A small program in the trial makes durable writes of two copies as the flush thread does, on the interrupts' core. Each is two writes and one flush of the disk's cache, and three or four in a hundred also store the inode.
The writes go out together, so a cycle is two round trips. The second cannot start before the first has ended, since a flush of the cache covers only writes that have ended. Means, of one run each:

| | between flushes | copying | sending | until they end | the sync | the cycle |
|---|--:|--:|--:|--:|--:|--:|
| the program, one copy of 4 KiB | | 4 | 23 | 42 | 64 | 133 |
| two copies of 4 KiB | | 6 | 22 | 48 | 57 | 134 |
| **the main job** | 7 | 14 | 29 | 54 | 69 | **176** |
| the same with no look at the files | 7 | 14 | 30 | 52 | 69 | 175 |
| the program, two copies of 16 KiB | | 15 | 30 | 65 | 68 | 178 |
| **48 saturated writers,** on another guest | 8 | 24 | 36 | 68 | 80 | **221** |

**So no whole step is left to remove.** The look and the call for the waker take 25, and are hidden behind the writes. Twice the floor [needs a cycle of 130](flush-budget.md#what-is-left), which is less than the program's.
A saturated writer takes two cycles, so even the program's 178 would allow only 132,000 commits a second. Both aims are missed, and the main job's p99 is unchanged, at 1.11 against a floor of 0.39.

## A crowd's sync

With 200 saturated writers the part after the writes takes 355, and with 48 it takes 100. That is not the larger write, for which the program's is no longer. By `schedstat` the flush thread waits only 29 for a core.
On the interrupts' core it is much shorter, so by our reading the flush thread had left that core to the crowd, and paid for wakes from one core to another. The rest was not explained. Turns were of 0.1 s.

| thousands of commits a second; that part of the sync | 5 to 7% of steal | 11% | an overloaded host |
|---|---|---|---|
| as it is | 121; 355 | 115; 411 | 35; 1,455 |
| it holds the interrupts' core, with precedence | 132; 230 | 125; 273 | 40; 1,000 |
| the same with no precedence | | 123; 345 | 37; 1,196 |
| its second thread does not count the crowd as another program | | | 31; 1,636 |
| it wakes one waiter at once, and four more once the next write is sent | 125; 353 | 110; 447 | |

**Holding the core gains 9% there, and is not in the engine.** It cost 48 saturated writers 3% and 6%, and on four cores took p99 at 25,000 a second from 3.0 to 11. At 100,000 a second it took p50 from 1.19 to 1.04, and p99 was noise.
So it needs a rule for when, such as a flush of over one and a half waiters for each core, and no such rule was timed.

Gathering all 48 saturated writers into one flush made 64,000 a second against 80,000. Waking them 70 earlier took 35 off their return, and left the rate as it was.

Nothing was deleted. Without the rehearsal a saturated write on the cloud volume takes 44 in place of 29. Counting the writers again cost 1% when saturated, and its run at a fixed rate, [where it wins](last-to-come.md#counting-the-writers), was spoiled by the host.
