# The flush cycle

**The problem.** At 25,000 commits/s the gateway's p99 was 4.5 to 5 times the floor, which is the wait of writers that use no processor
time, given the machine's quickest durable write, one timer and one wake. Two thirds of that p99 is a process queued behind its own earlier
commits, so what counts is the *ordinary* commit. On a disk with 1 ms syncs, 48 processes could not reach 25,000/s at all.

**What was chosen.** Under heavy load one background thread stays on as the flusher, polls for its buffered write, and has a waiter wake the
others just before the sync ends. One flush is in flight at a time. That took p50 from 720 to about 480 µs at the same CPU. It is still about
three times the floor, against a goal of two; [the last section](#what-is-left) has the budget.

Figures are for the gateway at S=2 on 32-core AMD EPYC guests with ext4 on virtio, with every answer checked. Within each table the variants took
turns every 200 ms in one run (251665e), so compare only within a table. Each table is one run. Unless stated, the guest waited for its host's processors for under 1% of its
time at 25,000/s, and for up to 10% when saturated. p50 repeats to about 3%. One variant's p99 is from about 60,000 commits and repeats only to about 20%.

## The roofline

| | µs | |
|---|--:|---|
| one durable write, alone | 120 to 150 | two requests: the write, and a flush of the disk's cache |
| waking a sleeper | 25 to 35 | and 8 to 16 of the waker's time, since each wake interrupts a halted virtual core |
| a timer's lateness | 30 to 55 | |
| **the floor: p50, p99** | **235 to 280; 410 to 520** | 6 to 7 ms with 1 ms syncs |
| the ideal saturated rate | | 270,000 to 360,000/s with 47 writers, and 1.0 to 1.3 million with 200 |

A small program made durable writes of 1.5 KB back to back, with the methods taking turns (p50 in µs, three runs):

| | one at a time | two at once |
|---|--:|--:|
| `pwrite`, `fdatasync` | 133, 126, 146 | 220, 228, 253 |
| the same, starting the write-back and polling for its end | **117, 116, 132** | 224, 246, 214 |
| direct | 150, 137, 147 | 205, 196, 221 |
| direct, polled through AIO | 137, 134, 146 | 172, 194, 205 |

So on this disk a direct write is no quicker, and two flushes at once each take half as long again or more. A commit waits for half a cycle and one
flush, which is 175 µs for one polled flush at a time and 215 or more for two. An AIO `fdatasync` took 4 ms, because our poll kept its kernel
worker off the core. We did not pursue it: it also escapes any tool that interposes `fdatasync`, which is how syncs are tested.

## Who flushes

In the engine a flush took 280 µs, not 130. The flusher was whichever waiter came next, with cold caches. At 25,000/s with faults (6857ec5):

| each alone, or as named | p50 | p99 | CPU a commit | a flush |
|---|--:|--:|--:|--:|
| before | 740 | 2,360 | 156 | 288 |
| poll for the write | 712 | 2,576 | 166 | 272 |
| spin for a third of a flush instead, which needs no new system call | 832 | 2,924 | 170 | 332 |
| a resident flusher | 716 | 2,532 | 130 | 247 |
| **resident, polling** | **592** | 2,432 | 139 | 197 |
| and all its waiters woken as the write starts | 532 | 3,236 | 220 | 226 |
| and nobody sleeps | 436 | 2,544 | 360 | 193 |
| polling, and a second flush during the first one's sync | 672 | 2,420 | 184 | 289 |
| direct writes | 808 | 3,404 | 161 | 324 |
| direct, two at once | 840 | 2,768 | 175 | 359 |
| direct, resident | 680 | 2,148 | 130 | 234 |

**Direct writes lost, even as a stand-in that flattered them.** It wrote whole sectors to a second file and synced that, and left the real log in the page
cache for readers. So it paid nothing for padding or for another way to read the recent log. It did not poll. We had expected them to win, as they had in
a probe with no engine. So the safe form was not built: no flush pads, and no write can outlive its process. Every reader accepts the padding record,
in case another disk says otherwise. They would also keep a [writer with a limit](limited-writers.md) from holding up the log's last page.

**Our first wrong guess** was that a resident alone would do. It gained 3%. A trace showed why: after each sync it spent 130 µs waking nine waiters
at 12 µs each, while the disk stood idle. Its own wake from the sync took another 35.

## Who wakes

| (1975700, 4037699) | p50 | p99 | CPU |
|---|--:|--:|--:|
| before | 680 | 2,408 | 151 |
| one resident, polling | 564 | 1,940 | 134 |
| and a second thread that only wakes | 496 | 1,584 | 169 |
| two residents that alternate, one waking while the other flushes | 528 | 1,572 | 172 |
| the same, overlapping a write with the other's sync | 532 | 1,780 | 171 |
| three, overlapping | 524 | 1,820 | 188 |
| two, overlapping, with direct writes | 700 | 2,096 | 170 |
| two, overlapping, and all waiters woken as the write starts | 432 | 1,396 | 236 |
| two, overlapping, and nobody sleeps | 400 | 1,244 | 348 |

Overlap gained nothing: the wait for the next flush fell, and each flush took that much longer. Waking ahead gained most, and cost too much.

**Pinning lost badly.** A companion thread on the resident's core was to keep it from halting. On a contended host it shortened the flush from 248 to 235 µs with
polling, but p50 went from 804 to 4,868: the scheduler put woken committers on that core, where they could not run. On the core that takes the disk's interrupts the flush
was shorter still, and the waits longer.

The *usher* gets most of the gain with no second thread. The resident wakes one waiter while it polls, which is free. That one wakes the rest just in time (851773d):

| | p50 | p99 | CPU | from durable to the waiter's return |
|---|--:|--:|--:|--:|
| no resident | 720 | 2,252 | 158 | |
| resident | 648 | 2,068 | 129 | |
| and polling | 548 | 1,672 | 137 | 81 |
| resident and usher, no polling | 564 | 2,052 | 161 | 43 |
| all three, waking about 30; 60; 90 µs ahead | 504; 484; **472** | 2,092; 1,988; 1,608 | 159; 161; 165 | 50; 39; 31 |

**Saturated, the usher is wrong,** since the spinners take cores from committers. With 200 processes a commit took 2,208 µs with it and 2,027 without, and on 8 cores
832 and 730. So there is none unless all can be woken within the flush. The resident then wakes four, and goes on with the next flush while they wake each other (60c3883). With 48 processes
a commit took 768 µs when it saw to them all itself, and 675, 665 and 642 when each woke two, three and four. With 200 the differences were within the noise.

On 8 cores at 25,000/s, p50 was 756 µs with no resident, 652 with one and 544 with an usher. Yielding in the poll made that 580, and nearly doubled p99.

## When to flush

One rule replaces six constants: delay a flush while those who are coming gain more than those who are ready lose. Each waiter reports how soon it came back after its last
flush, so both numbers are measured. On the quick disk it hardly ever fires (1 µs a flush). With 1 ms syncs and 48 saturated processes, a commit took:

| | µs | waiters a flush |
|---|--:|--:|
| resident and usher, but no gathering | 2,185 | 24 |
| gathering, no resident | 1,718 | 46 |
| gathering and resident | 1,691 | 46 |
| and an usher, 180 µs ahead | 1,567 | 46 |
| **and 330 µs ahead**, which is 60 and 6 for each waiter | **1,519** | 45 |

Waking further ahead gained nothing. What is left of the cycle is 330 µs for 45 transactions to run and pass the commit turn. Before that turn was shortened ([turn.md](turn.md))
it was 550, and 25,000/s did not hold. Now it does. Allowing three times the mean for all to come back, rather than twice, lost all of the gain, probably because the rule then refused.
Ten writers on a 0.35 ms disk now share each sync: 0.57 ms a commit against 0.42 alone.

Paced overlap, from the earlier trials, was not built again. It needs nearly all of such a disk's 3,000 requests a second, and gathering needs 1,400.

[gathering.md](gathering.md) has the later work on this cycle. A cap on requests is another kind of slow disk, whose first detector (9db4134) took p99 for each second after the first from
50 to 60 ms to 3.3 to 9.0 in one run; [capped-disks.md](capped-disks.md) has its successor.

## When nothing spins

A resident needs 12,500 waiters a second, and two for each flush. No thread spins for a flush in a process with under four cores or a CPU limit below that. A spinner that loses its core for a
millisecond stops all of them, for a time that doubles if it happens again. Under a filter of system calls the poll is left out, since an old filter may kill for `cachestat`.
These guards were reasoned, and their thresholds were not tuned.

## What is left

One run, with the shorter turn, before background writes were tuned ([stalls.md](stalls.md)). Medians in µs:

| | measured | in the floor | why |
|---|--:|--:|---|
| the timer, or waiting behind its own last commit | 52 | 54 | |
| the transaction, until it is ordered | 57 | 0 | a core that has just woken |
| the rest of the flush before | about 85 | about 40 | half a cycle; the floor overlaps flushes at no cost |
| copying and writing | 9 | 0 | |
| the write on the disk; the sync | 74; 77 | 119 | about 35 of the second is the resident's own wake |
| the wake | about 35 | 25 | by difference |
| **p50; p99** | **428; 1,368** | **235; 413** | the parts' medians add up to 390 |

Of the commits above that p99, 62% met a cycle of over 600 µs, of which there were 20 a second. We took those for other I/O beside the log and did not trace them. Another 34% were queued behind
their own process. Even with nobody asleep p50 was only 8% lower than with waking ahead. So twice the floor needs a cheaper transaction and those slow cycles gone, not another way to wake.

Saturated, 48 processes make about a fifth of the ideal rate. A round trip is two cycles, since those who are released miss the next flush, and a cycle is 270 µs with 20 to wake.
