# Where the slowest commits spend their time

**The problem.** At 25,000 commits/s with faults on 40 GB, release 0.4.0 had a p99 of 1.3 to 1.4 ms against a floor of 0.4. The aim was twice the floor.

**How we looked.** Every commit and flush was traced on guests of their own, with 32 AMD EPYC cores, Linux 6.18, ext4 with no journal and a virtio disk. Every answer was checked. Variants took turns
every 40 to 300 ms within a run. Each table is one run, and times are in µs. *Turn p99* is the p99 of the median turn.

## The tail, by cause

We replayed each process's queue with one stage held to its ordinary length. This run was on 40 GB, after the log had its size.

| without | p99 |
|---|--:|
| nothing | 1,247 |
| slow stages near a sweep's write, which 54% of the slowest had met | 1,082 |
| the same near a sweep's sync | 1,146 |
| slow wakes. A quarter of their cost was on the core of a sweep | 1,131 |
| slow timers; reads, with their page faults; ordering | 1,222; 1,222; 1,223 |
| zeroing. In the first 16 s it took p99 from 1,095 to 1,265 | 1,237 |
| the loss of the resident to a fault | 1,241 |
| reruns after a conflict | 1,245 |
| any slow stage at all | 838 |

**So twice the floor is out of reach unless the ordinary commit gets quicker.** Its medians were 40 for the timer, 27 for its reads, 18 to be ordered, 91 for the rest of the flush before, 39 to write and send
its own, 51 for the disk's writes, 65 for the sync, 6 for the note, and 11 for the wake. The p99 is a process with about two and a third such commits in a row.

## Shortening the cycle: nothing was kept

These were built in the engine (90158ad4), and timed on 10 GB at 25,000/s with faults.

| the next flush is written during this one's sync | cycle | one flush | turn p99 | CPU a commit |
|---|--:|--:|--:|--:|
| **no** | **186** | **188** | **1,203** | **160** |
| by a second thread, as soon as the sync has begun | 152 | 274 | 1,615 | 227 |
| the same, waking the waiters during the write | 141 | 289 | 1,543 | 266 |
| the same, at least 130 apart | 161 | 261 | 1,503 | 214 |
| the two threads with no overlap | 217 | 222 | 1,475 | 196 |

We had expected a fifth off p99. But the writes and the sync each took 50 longer, so this disk seems to serve one request at a time. The last row shows that about 30 of the loss is our handing over
between threads, which a better form might save; that would not make it a gain. Saturated, overlap made 78,600 commits/s against 81,200, and with ten writers 29,200 against 30,000.

| the two copies, while the log grew | cycle | turn p99 |
|---|--:|--:|
| **through the page cache** | **183** | **1,271** |
| both direct, in one submission, and polled for | 234 | 1,757 |
| the same with `RWF_DSYNC` and no sync. The disk has no FUA, so the kernel flushes after each | 321 | 2,407 |
| only the twin direct | 194 | 1,253 |
| a parity block in place of the twin | 175 | 1,184 |
| no look at the files, which is unsafe | 178 | 1,198 |

Direct writes take the log out of the page cache, so those two variants also read it back for its readers. Of parity only the writing was built, and the next flush overwrote each parity block, which flatters it.
Even so it took only 7% off p99, added 10% to the saturated rate, and gained nothing on the cloud disk (a cycle of 1,461 against 1,450). It survives less than the twin, so no recovery was written for it.

The look at the files is made while the disk writes, and the last row shows that it costs at most 3% of the cycle. So none of its system calls was removed.

## What was kept

In these runs each change was turned on at random in each turn, so each row compares half of the run with the other half. A row of a change that does nothing shows about 25 either way in turn p99.
The first run met stalls of its host, which make its whole p99 useless.

| each alone, at 25,000/s with faults | turn p99, 10 GB | turn p99, 40 GB | p99, 40 GB | |
|---|--:|--:|--:|---|
| a sweep offers its core every 30 µs | -53 | -41 | -76 | **kept** |
| a sweep's requests are spaced by 12 ns a byte | -15 | -30 | -24 | **kept** |
| the flush does not ask for the main file's time of change | +1 | -27 | -53 | **kept**: 2 to 3 off the cycle |
| one lost core stops nobody's spinning | -16 | -28 | +13 | **kept** |
| no sync before a sweep rests | -4 | -25 | -25 | it guards against [a loss](bugs/power-cut-without-journal-wipes-main-file.md) |
| the report offers its core | 0 | -22 | +6 | |
| a third of the patience with a stalled resident | +6 | +8 | +23 | |
| a sweep's requests have 64 KiB, not 256 | -3 | | | |
| the next block of the log is read ahead, to warm it | +6 | | | |
| a crowd is woken earlier; waiters spin for longer | -10; +20 | | | |
| waiters are woken 35 later | +23 | | | it saves only 5 of CPU |
| waiters spin without yielding | +36 | | | it adds 460 to the cloud disk's cycle |

Only the first is clear of the noise in both runs. The others that were kept cost nothing, and lean the right way.

**Our first form of spacing gained nothing.** It sent 16 or 32 KiB every 200 µs, so that each of a slow commit's five or six cycles was a little longer, and the sum was the same.

Since Linux 6.13, asking for a file's time makes the kernel date its next write exactly. With no journal, the log's sync then stores an inode more often. The flush now compares both files' access lists
themselves, in two more system calls.

A sweep that naps within a step may have written new blocks that are not synced. It syncs if the file's disk space has changed, which is how a new block of extents shows. With 12 saturated processes on
ext4 with no journal, 39 power cuts lost nothing. The loss that this guards against took hundreds of cuts to show, so that is weak evidence.

**A resident for a few writers.** Two who never pause made 7,800 commits/s with one and 5,700 without, and on a slower guest 6,400 and 5,600. Three made 11,300 and 7,400. Their CPU a commit rose by 3 to 8%.
A lone writer made 5,100 and 5,000, for twice the CPU, and so gets none.

## A growing log

With 200 processes at 100,000/s, the first seconds had a p99 of 30 to 160 ms. Two changes were made for that, and **both were taken out again.**

**Fresh memory** (1bf8f019). One flush in a hundred spent 850 in its write. Direct zeros leave the page cache empty, so each flush takes new pages, and by our reading the guest's host then has to supply them.
So the filler read each range before zeroing it, which would free warm pages for the flushes.

**A lead that could not recover** (78f3e4e9). At this rate the filler's lead settles near the 2 MiB that direct zeros need. In one run with the first change it seems to have fallen below: the cycle went to 1,000, and p99 to 520 ms.
So the pause was made to grow by the square of the lead.

| runs of 7 or 8 s, in order | a flush's write | p99, ms | the same after the first second |
|---|--:|--:|--:|
| 10 GB: neither | 80 | 79 | 82 |
| reading the zeros back | 50 | 28 | 25 |
| reading before the zeros | 50 | 17 | 4.3 |
| 40 GB, on another guest: both | 49 | 22 | 4.3 |
| **neither** | **44** | **9.7** | **3.2** |
| both | 51 | 12 | 4.6 |

**We believed the first three rows, and should have alternated them.** Each run probably found more memory that was already warm. With both changes, the last guest's first 15 s at 25,000/s also had a p99 of
about 3 ms and writes of 55, where the first guest had 1.3 ms and 16 with neither. In a crowd's first second, the processes' first transactions also take up to 20 ms.

A shorter log was not built. It would need more sweeps, which are the larger part of the tail.

## The cloud disk

A flush there carries 35 commits, so padding is a small part of the log: a commit cost 2,400 to 2,500 device bytes, zeros included, which is half of the disk's 125 MB/s. Padding already does not count towards the window, as far
as the cap allows. On 10 GB, p99 was 17.7 ms; without zeroing it would be 16.8, without sweeps 17.4, and with no slow stage at all 13.5.

The cycle of 1,450 sets it: 1,051 for the sync, 320 for queued writers to come back, 34 for the look at the files, 25 for the write, 13 to call the usher and 6 for the note. Each writer is then busy for 77% of the time.
By the arithmetic of queues, 11 ms needs a cycle of 1,300. The 29 writers who come back run on only 17 of the 32 cores, so the last is ordered at 300, though half are by 120.

| on 40 GB | cycle | turn p99, ms | cores | CPU a commit |
|---|--:|--:|--:|--:|
| 0.4.0 | 1,454 | 15.8 | 17 | 187 |
| with the changes to sweeps and spinning, as are all below | 1,473 | 17.9 | 17 | 179 |
| the usher wakes them all itself, earlier | 1,455 | 15.3 | 18 | 227 |
| a waiter who shares a core naps, to be placed again | 1,446 | 15.3 | 17 | 184 |
| no look at the files, which is unsafe | 1,444 | 15.6 | 16 | 187 |

Neither way of spreading them did so, and neither was kept.

## Busy cores

With a busy loop on every core, the rate did not hold: 21,100 commits/s. Waiters who might not spin did not pass wakes on either. So the resident woke them all, lost its core to them, and left the disk idle.

| | saturated beside 32 loops: commits/s | the resident's waking | 25,000/s beside 32 readers: p50; turn p99 |
|---|--:|--:|--:|
| before | 21,700 | 1,003 | 2,872; 9,466 |
| **a crowd wakes itself there too** | **22,000** | **218** | **1,239; 7,573** |
| the resident asks for a time slice of 100 µs | 20,700 | 1,018 | 2,030; 34,270 |
| both | 23,700 | 166 | 1,455; 8,952 |
| no resident | 19,100 | | 47,443; 102,353 |

## The tuning that had not been timed again

Under a cap of 3,000 requests with quick syncs, the learnt spacing held 25,000/s with a p99 of 16 ms after the first second. Without it the rate was 17,000. It stays.

Beside short programs that were limited to 20 requests a second, four free writers had a p99 of 16 and 18 ms, and of 91 and 174 if the limited ones did not give way. That was on a loop disk of a busy machine. It stays too.

## What is left

**The aim was missed.** The changes that were kept took turns with their absence, at 25,000/s with faults. This guest was slower than the first, and both changes to zeroing were in throughout.

| p99; turn p99 | without | with | the floor's p99 |
|---|--:|--:|--:|
| 40 GB, once the log had its size | 1,497; 1,145 | 1,404; 1,121 | 411 |
| 8 cores, 0.2 GB, a growing log | 1,743; 1,691 | 1,748; 1,683 | 501 |
| journalled ext4 on a loop disk, 0.5 GB, a growing log | 5,532; 5,412 | 5,162; 4,871 | 780 |

So together they gain 2 to 6%, which is less than their sum. Beside 32 busy loops the rate was 24,450 commits/s, which still does not hold, with a p99 of 226 ms. XFS was not timed.
CPU a commit is unchanged at about 165, of which 40 are the resident's core and 60 the transaction.
