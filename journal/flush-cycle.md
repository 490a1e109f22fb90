# The flush cycle

**The problem.** At 25,000 commits/s the gateway's p99 was 4.5 to 5 times the floor, which is the wait of writers that use no processor
time, given the machine's quickest durable write, one timer and one wake. Two thirds of that p99 is a process queued behind its own earlier
commits, so what counts is the *ordinary* commit. On a disk with 1 ms syncs, 48 processes could not reach 25,000/s at all.

**What was chosen.** Under heavy load one background thread stays on as the flusher, polls for its buffered write, and has a waiter wake the
others just before the sync ends. One flush is in flight at a time. That took p50 from 720 to about 480 µs at the same CPU. [awake-cores.md](awake-cores.md)
has the next steps. The goal of twice the floor is met only in some runs; [the last section](#what-is-left) has the budget.

Figures before that section are for the gateway at S=2 on 32-core AMD EPYC guests with ext4 on virtio, with every answer checked. Within each table the variants took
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

**Saturated, the usher was wrong,** since the spinners take cores from committers. With 200 processes a commit took 2,208 µs with it and 2,027 without, and on 8 cores
832 and 730. So there is none unless all can be woken within the flush. The resident then wakes four, and goes on with the next flush while they wake each other (60c3883). With 48 processes
a commit took 768 µs when it saw to them all itself, and 675, 665 and 642 when each woke two, three and four. With 200 the differences were within the noise. A crowd is [now woken ahead](awake-cores.md#waking) if there are cores enough.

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

Whole runs at 25,000/s with faults, on Linux 7.3, in µs. Those on 24 cores were traced, shared the guest with builds, and had only part of the file in memory at S=40. *Steal* is the share of their time that the cores waited for the host.
The floor is the mean of two measurements, before and after, and so misses most of a run's bad seconds.

| run | steal | p50 | p99 | floor's p99 | times the floor | CPU |
|---|--:|--:|--:|--:|--:|--:|
| a guest of its own, S=10, 35 s, before [awake-cores.md](awake-cores.md); three runs | | 430 | 1,470 to 1,590 | 420 | 3.5 to 3.8 | 163 |
| a guest of its own, S=10, 45 s; three runs. We did not confirm that the resident took its post there | | 370 | 1,050 to 1,110 | 360 to 410 | 2.7 to 3.1 | 160 to 165 |
| 24 cores, S=2, 14 s | 0.1% | 328 | 967 | 507 | 1.9 | 166 |
| 24 cores, S=40, 36 s, before direct fills | 0.1% | 320 | 1,196 | 497 | 2.4 | 170 |
| 24 cores, S=40, 36 s | 0.3% | 414 | 1,475 | 697 | 2.1 | 194 |
| the same, 34 s; 32 s | 0.5%; 0.9% | 430; 422 | 1,966; 2,048 | 506; 533 | 3.9; 3.8 | 202; 200 |

The budget is of the run whose p99 was 1,475. Each figure is the mean over the commits near that percentile.

| | at p50 | at p99 | why it is more than in the floor |
|---|--:|--:|---|
| behind its own earlier commits | 11 | 665 | those are slower, by all the rows below |
| the timer | 56 | 33 | it is not |
| the transaction, until it is ordered | 66 | 83 | the floor has none |
| the rest of the flush before | 88 | 292 | half a cycle, where the floor overlaps flushes at no cost. At p99 it is a slow cycle |
| copying and writing | 10 | 40 | at p99, a fill holds the file's lock |
| sending the write; polling for it | 30; 47 | 38; 72 | at p50 these and the sync are the floor's own durable write, of about 160 |
| the sync | 78 | 177 | at p99, the inode, other I/O, or the host |
| the wake | 28 | 76 | it is not, at p50 |
| **in all** | **414** | **1,475** | the floor was 290 and 697 |

So the ordinary commit's 124 µs over the floor are its transaction and the lack of overlap. In a block trace of a cycle of 134 µs the disk had a request for 98, and nearly all the rest was the kernel's path to it.

The tail is what keeps the whole run from twice the floor. Once the log was filled, p99 was 1,138 in that run, and 841 in the calmer one at S=40. Of the commits above the 1,475:

| met | share |
|---|--:|
| a slow sync, write or pause with no cause in the engine's trace: the inode, a read of the main file, or the host | 36% |
| a step of filling the log, which ends after 20 s | 25% |
| a checkpoint's write or sync | 13% |
| a slow wake, timer or transaction | 13% |
| the loss of the resident | 11% |
| nothing but their own queue | 3% |

Saturated, 48 processes made 116,500 commits/s on 24 cores at S=2, which was 37% of the ideal rate, and 95,000 to 98,000 on the guest of its own, or 28 to 32%. A round trip is still two cycles, since those who are
released miss the next flush. A cycle was 174 µs, of which 15 were copying and 33 sending.
