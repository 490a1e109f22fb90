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

## What lost

These were timed on ten Intel cores in memory, at 23,000 a second, on a busy guest.

| | |
|---|---|
| Each waiter wakes by its own timer, so that no waker is needed | The writers took 433 to come back in place of 360. The kernel then never moves them apart, and the fullest core had 6.0 in place of 5.0 |
| A waiter reads the pages of its last transaction again while it spins | The next transaction took 37 in place of 38 |
| The quick disk's second thread, which spins throughout | Nothing. By our reading it found the core shared, by the database's own writers, so that the flush thread never came |
