# The commit path: what limits it, and what was tried

**The problem.** The first working engine saturated at 41,000 to 46,000 commits/s with 48 processes, where a probe that does
nothing but group commit and page writes (the ceiling) did 57,000 to 58,000 in the same runs. It also used 220 to 240 µs of CPU
a commit.

Unless stated, figures are from a quiet 32-core virtual machine, S=4, three runs of 4 s (saturated) or 12 s (25,000/s). The
machine drifts by about 15% between runs, so small differences mean nothing. All the variants are switches in commit f385cf2.

## The serial section was cache misses

A profile put the turn at 14 µs a commit, with no hot spot: copies into cold frames, a cold hash table, a cold staging buffer.
A process sleeps between commits and wakes on another core. We had guessed 4 µs, by counting instructions.

Warming the tree's pages beforehand did not reach the rest. What did was to **rehearse** the whole commit before taking the
turn. If nobody commits meanwhile, the rehearsal is ordered as it is, so a lone writer pays nothing for it. It also made a
second snapshot unnecessary for small transactions.

| | commits/s | CPU µs a commit | p99 ms |
|---|---|---|---|
| warm the pages only | 48,012, 39,857, 46,982 | 190, 233, 196 | 2.3, 2.9, 2.4 |
| rehearse | 52,378, 43,181, 47,597 | 127, 150, 135 | 2.0, 2.4, 2.3 |

Doing the work twice took a third *less* CPU, because the others spin for less time. The turn is now 6 to 8 µs, nearly all of it
cache lines that another core has just written. That bounds the engine at roughly 130,000 commits/s on this machine, whatever
the disk. Having one process apply a batch of others' commits lifts it; see [batched-commits.md](batched-commits.md).

## The flush cycle

This was the first design. [flush-cycle.md](flush-cycle.md) has the one that replaced it, with each change timed alone. Here, waking the next flusher first has no
figure without it, and waking in a chain was run only together with two other changes.

Timers in the code, at saturation, one run on the development machine: 10 µs to copy the records, 21 µs to write, 350 µs to
sync, and **250 µs to wake 21 waiters**, as each wake is an interrupt to a halted virtual core.

| variant | saturated, commits/s | commits a flush | verdict |
|---|---|---|---|
| wake the next flusher first, then the rest | 52,378, 43,181, 47,597 | 20 | the starting point |
| one waiter stays awake to start the next flush | 45,804, 42,102, 50,188 | 20 | kept, for its latency: see below |
| wait for the last flush's committers to return | 37,551, 39,402, 41,631 | 35 | lost on this disk |
| woken waiters wake others, plus the two above, adaptive | 45,326, 45,787, 47,970 | 21 | no gain, 30 µs more CPU |
| all waiters spin (before rehearsal) | 43,231, 24,511, 45,933 | 24 to 29 | no gain, 540 to 710 µs of CPU |
| long timeouts for most waiters (before rehearsal) | 48,297, 38,944, 48,451 | 18 | no gain |
| no checkpoint at all, for comparison | 51,308, 58,170, 53,185 | 19 | the most that checkpoints can cost |

Two flushes in flight lost in the probe (38,243 against 46,686, one run), so it was not built in the engine.

**Standing by** does nothing for the rate, but at 25,000/s it took p99 from 5.4, 3.8 and 4.5 ms to 3.6, 3.3 and 3.3 ms, for about
15 µs of CPU a commit. That figure matters most, so it stays.

**Our main wrong guess** was that gathering everyone into one flush would nearly double the rate. It does fill the flush, but
bringing 35 processes back through the turn takes as long as the sync that it saves. On a slow disk the sum comes out the other
way: with 2 ms syncs, 46 of 47 writers share each flush. So it is used only when the expected wait is under half a flush, and is
tried less often each time that nobody comes. We took no rate for it here; [flush-cycle.md](flush-cycle.md) times gathering alone.

## Checkpoint pacing

At 25,000/s, p99 for single seconds ranged from 2 to 7 ms. We found the likely cause by reading, not by measuring it alone:
listing a checkpoint's pages takes tens of milliseconds, and the pacer then made up that time at full speed, with the log's syncs
queued behind it. It now catches up at no more than 1.5 times the even rate. Smaller, more frequent batches (every 250 µs) did
not help.

[checkpoint-plan.md](checkpoint-plan.md) has the pacing that replaced this.

## Many processes

The lobby has since been removed: see [turn.md](turn.md).

With 200 processes the rate fell below that with 48, at 413 µs of CPU a commit (one run, busy machine). Only 36 shared a flush; the
rest were spinning for the turn, pre-empting its holder, while their rehearsals went stale. The lobby lets twelve compete and puts
the others to sleep in order. The version without it is the parent of commit 2fb869e.

Its first form helped little, and hurt at 1,000 processes (S=2, three 4 s runs each, in turn):

| processes | without: commits/s | with: commits/s | CPU µs a commit, without and with |
|---|---|---|---|
| 200 | 42,226, 47,848, 38,775 | 45,251, 46,969, 44,671 | 533 to 604; 303 to 320 |
| 1,000 | 38,838, 40,315, 37,907 | 27,611, 26,550, 27,459 | 612 to 647; 858 to 913 |

We had missed that queueing widens the window in which a hot key's read goes stale. A retry now skips the lobby, and nobody
sleeps there twice. One 6 s run on another machine then gave 45,731/s with 200 processes, where p99 fell from about 55 ms to
7.3, and 33,088/s with 1,000. Those two changes were not measured apart. That is still below the rate with no lobby, so for 1,000 processes it has not been shown to pay.

A sleeper's timeout was 25 ms, so a paused waker could cost that much; it is now 8 ms. On a faster machine, S=2, one 6 s run each
on 20 cores, that gave 123,640/s with 200 processes and 77,027/s with 1,000, against 104,496/s with 48.
There was no run there with the longer timeout, so what it gains by itself is not known.
