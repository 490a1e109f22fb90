# The last writers to come back, and a crowd's start

**The problem.** On the cloud volume, bursts of 6 s had a p99 of 25 to 34 ms, where 0.7.3 had 20 to 21. The aim is 12, and **it is still missed.**

**What was chosen.** After a slow flush, writers that begin again at once are counted, so the flush thread knows when the last is back. A crowd's first commit waits for less. The filler rests only once it has 4 MiB of lead.

**How we looked.** Every commit and flush was traced ([the trial](trials/last-to-come.patch)). The runs are the gateway at S=1 on idle 32-core EPYC guests, at 25,000 commits a second with faults unless stated. All are bursts from a new log, and every answer was right.
p99 is in ms, and other times are in µs.

## The first second, or the steady state?

It is both. Commit 31f3ec33, with the trace in it, and 0.7.3 took turns for 6 s each.

| | p99 | its first second | its last two seconds |
|---|---|---|---|
| 0.7.3 | 20.2; 21.5; 31.2, with 2% of steal | 25; 28; 33 | 15.2 to 19.4 |
| 31f3ec33 | 23.3; 23.9; 24.9 | 31; 29; 32 | 15.5 to 19.4 |

So the loss was about 14%, and 25 to 34 did not come again. On another guest 31f3ec33 had 19.7, and 17.0 without its first second. Each writer is busy four fifths of the time, so 20 µs on the cycle of 1,435 is 1 to 2 ms of p99.
Leaving out the nonce took 10 off the cycle, which is within the noise, and no other single cause was found. The first commit waited 13 ms, and the queue behind it took 0.35 s to clear. While the log grew, its zeros added about 35 to the cycle.

The cap plays no part, since no sync took over 2 ms. A flush has 36 commits and 22 KB, in each of two copies. Three in a hundred commits run twice.

With a quick disk the two were level: 1.74 and 1.59 against 0.7.3's 1.54 and 1.64, in runs of 5 s. Both had 3.4 to 5.3 in their first second, and 1.05 to 1.25 in their last.

## Counting the writers

The flush thread used to expect as many eager writers as the last round had, and then waited out a silence. That cost 50 after the last had come.
[Counting had been tried](scarce-cores.md#the-cloud-disk-a-miss), and was within the noise. This form gives up sooner on one who has not woken, and later on one who is in its transaction. The two rules took turns of 0.5 s in three runs of 14 s, or of 0.1 s when saturated.

| | guessing | counting |
|---|---|---|
| **p99** | 17.1; 15.7; 17.3 | **14.3; 14.8; 15.7** |
| the cycle | 1,440; 1,432; 1,453 | 1,404; 1,410; 1,427 |
| queued writers who miss a flush | 0.5; 0.5; 0.6 | 0.3; 0.3; 0.3 |
| p99 on eight cores | 24; 30; 43 | 25; 27; 40 |
| saturated, in thousands a second | 30.8; 30.2; 29.9 | 30.7; 30.0; 29.8 |
| the same on four cores | 22.9; 21.8; 21.3 | 22.8; 21.4; 20.8 |

**It costs up to 2% when saturated.** On four cores the write takes 10 longer, by our reading because its rehearsal comes too late.
A program that pauses between transactions would seem to have nothing queued. So the count is used only if three quarters of the eager writers began within 20 µs, and only for the last quarter to come. No such program was timed.

Whole runs of 8 s, in turn with the commit before, had 22.3, 26.5 and 41.4 against 18.9, 25.2 and 49.3. Their steal rose from 0.3% to 5% meanwhile, so **they show no gain and no loss.** The finished form was not timed against 0.7.3 here.

The counts are hints, like the rest of the traffic's. The simulator reaches both new steps. There is no planted bug, since a gathering ends after one flush's time whatever they say.

## A crowd's start

The in-use mark takes five syncs, which outlast the waiters' 5 ms on a slow disk, so several wrote it. Each of the crowd then allocated the log's reserve, and all waited for the second step of zeros.
Now the mark's writer shows progress, and a session of over 32 slots takes its reserve and a whole step at once.

| the longest wait to be ordered, in ms | before | after |
|---|---|---|
| the cloud volume | 13.8; 14.1 | 9.3; 8.8 |
| a quick disk | 6.5; 6.3 | 5.4; 8.6 |
| two cores | 27; 34 | 25; 34 |

Only the first gains. p99 of the first 0.15 s was 36 and 44 there, against 43 and 41, so even that does not show. The rest is the syncs themselves, cold processes, and 15 steps of zeros in the page cache.
Doing that work as a crowd opens would hide it, but an open that never commits must not write.

## The filler's pace

At 100,000 commits a second its pauses kept the lead under the 2 MiB that direct zeros need. Those in the page cache are slower, so it stayed there: 22 such steps in each 0.1 s, for 0.7 s.
With no pause below 4 MiB there was one after the first quarter of a second. The hosts of those runs had up to 26% of steal, so **the effect on p99 is not known.** The same goes for steps of 1 MiB, which were left out.

## What lost

Each had about 2 s of a run, and inherited the queue of the one before it. The first four are against a cycle of 1,448, and the others against 1,466.

| | the cycle | |
|---|--:|---|
| a line for the turn, in which only the first 3 or 6 keep up | 1,442; 1,436 | With 200 saturated processes a line of three saved three builds of eight, and gained nothing. Yielding in it lost 11% to 19% there |
| no nonce; none from the processor | 1,438; 1,437 | Bounds only. With no nonce, 48 and 200 saturated processes gained 5% and 3% |
| no look at the files after the sync | 1,407 | It would weaken a refusal |
| after the rehearsal, write only the rest | 1,428 | The write gains 4, which is too little to change that code for |
| one waiter spins on each core, and the rest are woken at the end | 1,539 | |
| or one as each commit frees a core | 1,647 | The kernel did not put them on those cores, by our reading |
| wake the waiters 150 earlier | 1,471 | |

Precedence for the flush thread of 200 saturated processes made 142,000 a second, and with its pinned core 144,000, against 142,000.

## What stands in the way

The aim needs a cycle of about 1,350. It is 1,410:

| | µs |
|---|--:|
| the sync | 1,049 |
| looking at the files, and publishing | 26 |
| until the first queued writer is ordered | 36 |
| the next 19, at 6.5 each, of which the turn is 4.2 | 123 |
| the last 8, at 14 each | 115 |
| knowing that those were the last | 16 |
| the write, and the rest | 45 |

Only 15 of the 28 queued writers start within 30 µs, and the others after 130 on average. By our reading the kernel has stacked them on the same cores while others are halted. At the turn's own pace the last would be back 60 sooner, which is just what the aim lacks.
Only binding the application's threads would spread them, and a library must not.

The main job on a quick disk was not made quicker. [Its budget](where-the-time-goes.md) is the disk's two answers in each flush.
