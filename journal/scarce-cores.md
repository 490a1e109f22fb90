# The flush thread on scarce cores

**The problem.** [Precedence](ordinary-machines.md) left p99 at 57 to 84 ms beside busy programs, and at hundreds without the privilege. Two cores did not hold 25,000 commits a second.

**What was chosen.** Cores are *scarce* if they stay taken, or if the process has under four or a quota. The flush thread is then thrifty. It stays through lulls and takeovers, spaces its flushes by up to 0.4 or 0.7 ms, and has its waiters woken in chains.
With 16 writers or more, two cores get a flush thread too.

**How we looked.** Every commit and flush was traced, and variants took turns every 100 to 500 ms within a run ([the first trial](trials/flush-tail.patch), and [the second](trials/flush-parts.patch), which has the chosen design with a switch for each part). Unless stated, the figures are from the gateway at S=0.5 or 1 on an idle 32-core EPYC guest with Linux 6.18,
in bursts of 2 to 30 s from a new log. Each table is one run, and a variant inherits the queue of the one before it. Every answer was right.

## Where the tail came from

The flush thread's own cycle was sound. The tail came from the times without one, in which a cycle took 0.9 to 1.3 ms and not 0.2 to 0.3, since each flusher was a committer that waited for its core after its sync. It was lost in three ways:

- Waiters took the turn over after 3 ms, and a rival's time slice lasts until the next tick, which is up to 4 ms away. The displaced thread then left, and its successor was a cold thread of another process.
- It left after 0.6 ms with no work, which only meant that the committers were waiting for their cores.
- One stall of 10 ms made the load look light.

On two cores there was none at all, and a sixth of the processors' time was idle at saturation. A flusher woke 22 waiters at once, which by our reading queued on one core while the other ran dry. It then waited behind them for 0.5 ms after a sync of 0.15.
The study's flush thread had lost there, because with no spacing each flush served four commits.

On a slow disk with four cores, the database's own committers took a spinner's core for over 1 ms, so the cores seemed taken. The flush thread then sat on one of them with precedence, and the kernel left that core only 4 of 47 committers.
A loss of up to two flushes, and 2 ms at most, no longer counts.

## Whole runs

Runs of 5 s at S=0.5, offered 25,000 commits a second with faults and **no warm-up**. Each cell is p99 in ms, with that of the median second in brackets, or the rate if that did not hold. *Before* is 3f134067, and *now* is 2cd5ccec, which has other changes too, such as a shorter commit turn.
The host was short of processors in the runs marked †, with 2% to 18% of steal. RocksDB 7.8 had one run of 3 s, with no faults.

| | now | before | RocksDB | the aim |
|---|---|---|--:|---|
| 32 idle cores | 1.29 (1.11); 1.26 (0.98); 11† (9.8) | 1.74 (1.26); 1.33 (1.18); 1.34 (1.08) | | 0.8: missed. No worse in the calm runs |
| two cores | 68 (49); 50 (41); 15,700/s† | 20,900/s; 21,400/s; 14,800/s† | 13,000/s | 25: missed, but the rate holds on a calm host |
| 4 busy cores | 50 (5.6); 47 (5.8); 78 (12) | | 3,900/s | 25: met only in the median second |
| 32 busy cores | 11 (5.2); 15 (5.3); 331† (218) | | | 25: met on a calm host |
| the same with no privilege | 67 (25); 66 (16); 29 (11) | 352 (302) | | the rate holds: met |
| the cloud disk | 22.5 (18); 18.6 (16); 17.8 (15) | | 9,300/s | 12: missed |
| the same on four cores | 237; 136; 237, at 24,300 to 24,700/s | | | holds: missed, narrowly |

On four busy cores one second sets the whole p99. We take it to be the first, before the cores are known to stay taken, since the run of 26 s below had 14.5 ms over all its variants. That was not traced.

**Two cores' budget.** A commit takes 70 to 72 µs of processor time at that rate, of the 80 that there are, so any hiccup leaves a long queue. A transaction is 40 to 47 of them. By arithmetic the flush is 8, as 150 µs shared by 18 commits.
The rest is 1.5 context switches, the report and the checkpoints. Saturated, two cores made 29,400 a second with a spacing of 0.4 ms, against an aim of 35,000.

## Each part alone

p99 in ms at 25,000 commits a second with faults, and thousands of commits a second on two saturated cores. Each variant had about 2 s of a run, so differences under a third are noise in p99, and under a tenth in the rate.

| | 32 busy cores | the same, no privilege | 4 busy cores | the same, no privilege | two cores | a quota of 4 |
|---|--:|--:|--:|--:|--:|--:|
| before, in an earlier run on another guest | | 62 | 64 | 81 | 23.8 | |
| **all, with a spacing of 0.4 ms** | 8.0 | 21 | 8.3 | 12 | 29.4 | 2.8 |
| no flush thread, in that earlier run for the busy cores | | 239 | | 111 | 20.9 | |
| no chains | 7.5 | 39 | 8.0 | 12 | 25.7 | 6.5 |
| no spacing | 9.5 | | 5.3 | | 22.6 | 2.0 |
| 0.2 ms | 7.5 | | 5.7 | | 25.5 | 2.2 |
| 0.7 ms | | 41 | | 17 | 28.0 | |
| a patience of 3 ms, not 9 | 9.4, with 10 takeovers for none | | 8.2 | | | |
| not on the interrupts' core | | 57 | | 22 | | |
| short time slices, which need no privilege | | 27 | | 8.6 | | |

- **Spacing** alone took four busy cores with no privilege from 81 ms to 15 in the earlier run. A thread that works for less than its share gets its core back at once. On two cores 0.7 ms had the same rate as 0.4 and a shorter tail, here and on a second machine.
  Under a quota with idle cores it only cost, so there is none. Nor is there while transactions wait for each other's commits: a hot row's queue paid it at every hop, which went from 286 to 420 µs.
- **Staying** was timed apart only on a busy Intel guest, where it took four busy cores from 9.2 ms to 5.6, and the flush thread's changes from 26 to 4 in 2.4 s.
- **One core** gets no flush thread. With one it made 18,400 for 20,700, and p99 doubled.
- **Lost:** short time slices; eager waiters who spin for 0.5 ms without yielding, with whom 32 busy cores made 12,900 at saturation, against 19,900 and 38,900 in the turns around theirs; and timers of 12 ms for all but two waiters, which changed nothing.

## The other parts, turned off again

| without | where it wins | with it | without |
|---|---|--:|--:|
| the waker | 48 saturated writers, thousands a second | 88.6 | 75.4 |
| the pinned core | the same | 88.6 | 81.1 |
| the rehearsal | the cloud disk: the write, in µs | 46 | 75 |
| the timekeeper | three writers on the cloud disk, thousands a second | 2.4 | 1.7 |
| polling | a lone writer, likewise | 4.7 | 4.3 |
| the waiter who stands by | p50 at 5,000/s, in µs | 486 | 522 |
| a sweep's naps and offers | nowhere in these runs, which had small files. [They won with 200 processes](tail-budgets.md#each-part-of-the-tuning-turned-off) | | |

So again nothing was deleted. The learnt cap and the readers' offers were not tried.

## The cloud disk: a miss

At 25,000 commits a second with faults, p99 was 21.6 and 21.2 ms in two runs. Their means, in µs:

| | first run | second |
|---|--:|--:|
| the sync | 1,051 | 1,069 |
| looking at the files, and publishing | 26 | 33 |
| until the writers with work queued are back | 410 | 369 |
| the write | 38 | 44 |
| **the cycle, for 37 commits** | **1,524** | **1,515** |

The slowest hundredth of the syncs took 1.15 and 1.37 ms, so the cap was not reached, and checkpoints and zeros do not make this tail. It is each writer's own queue. A model of the 47 queues gives p99 of 15.0 ms for a cycle of 1,448 µs, 12.1 for 1,375 and 8.3 for 1,212.
So the aim needs 140 µs less, and only the writers' return can give that. The twenty who start at once take 120 to 170 µs each, where those who follow on the same core take 50, which by our reading is the commit turn.

| tried | the cycle | |
|---|--:|---|
| count exactly who has yet to wake and who is in a transaction, and flush when nobody is | -22; -2 | within the noise, for three more shared counters |
| no look at the files after the sync, which bounds what a second thread could hide | -27; -33 | worth 1.5 ms by the model. Not built |
| write each part as it comes, so that only the last blocks remain | +12 | |
| wait twice as long for stragglers | +69 | |
| flush once those with the longest run of queued commits are back | | in the model, p99 rises from 12.1 to 12.9 or more |

**The disk and the processors cannot work at once within this cap.** A writer has one commit in flight, so it must miss a flush that starts while it works. To be served within 1.88 ms, as 25,000 a second asks of 47 writers, it needs a flush every 0.94 ms or less.
A flush is three requests, which makes 3,190 a second before any checkpoint. Only a log with both copies in one request could do it, and those would lie side by side on the disk.

**On four cores,** before the commit turn was shortened, it made 22,300 a second, with a cycle of 1,946 µs. The return took 809, of which 495 were 44 transactions of 45 µs on four cores, about 110 the switches between them, and the rest uneven queues on the cores and other threads.
Waking a fifth of the waiters late, so that they would find an idle core, gained nothing on the Intel guest.
