# The budget of a commit's wait, with two copies of the log

**The problem.** Release 0.3.0 had a p99 of 1.85 to 2.2 ms at 25,000 commits/s with faults, against a floor of 0.37. It was 2 to 4 ms while the log was being
zeroed, which takes a session's first 15 s, and about 1.2 afterwards. The aim was twice the floor. **That was not met;** [the last section](#what-is-left) says what remains.

**What was chosen.** Zeros go past the page cache. A flush looks at the files while the disk writes. Every flusher polls. The index's huge pages are made before the load starts.
A crowd is woken later. Direct writes of the log, overlapping flushes, parity in place of the twin and more spinning were measured, and not built.

**How we looked.** Every commit and flush was traced, and variants took turns every 70 to 200 ms within a run (7d247c69). The gateway ran at S=2 on a guest of its own, with 32 AMD EPYC cores,
ext4 with no journal and a virtio disk. Every answer was checked. **Nothing here was timed at S=40.** Each table is one run, and times are in µs. *Turn p99* is the p99 of the median turn, and repeats to about 5%. A whole variant's p99 repeats only to 15%.

## The budget

Means at 25,000/s with faults, once the log had its size. The two columns are from different guests, and the second was the quicker; the tables below compare within one run.

| | 0.3.0 | now |
|---|--:|--:|
| the timer (median) | 59 | 51 |
| the transaction | 64 | 59 |
| the rest of the flush before | 121 | 94 |
| its own flush: copying and writing | 12 | 11 |
| sending the writes | 34 | 29 |
| waiting for them | 59 | 54 |
| the sync | 83 | 71 |
| looking at the files, and the note | 20 | 6 |
| the wake | 35 | 29 |
| **p50; turn p99** | **503; 1,388** | **417; 1,036** |
| the floor's p99 | 524 | 426 |

A commit that was queued behind its process's last one just misses the next flush, and so takes two cycles. The p99 is about one ordinary commit and two such. So 1 µs off the cycle is 7 off p99.

## Zeroing

While the log grew, a fifth of the commits met a step of zeroing, and they were nine tenths of those above p99. Zeros in the page cache belong to the next `fdatasync`, which waits for them and for their extents.
A plain direct write holds the file's lock instead. One through Linux's asynchronous I/O holds nothing.

| a step, of each copy | turn p99, two runs | commits that met one, % |
|---|--:|--:|
| 256 KiB in the page cache | 2,002; 2,059 | 20 |
| 256 KiB direct | 1,451; 1,618 | 15 |
| **256 KiB direct and asynchronous** | **1,249** | 12 |
| the same with no sync of its own, which is unsafe | 1,266; 1,384 | 10 |
| that, with 64 KiB | 1,311; 1,454 | 32 |
| that, with 1 MiB | 1,537; 1,700 | 3 |
| that, with 1 MiB in pieces of 64 KiB | 2,014 | 7 |

We had expected small steps to win. But each changes the file's extents, which the next flush must then write. In another run 128 KiB was no better than 256 (1,393 against 1,373).
With a slow disk or a lone writer, 1 MiB changed neither the rate nor the mean. In the finished form, cached, direct and asynchronous zeros gave turn p99s of 2,070, 1,425 and 1,317, and a lone writer 4,600, 4,700 and 4,900 commits/s.

[Asynchronous zeros had been refused before](awake-cores.md#filling-the-log), because such a write can outlive its process and land on records. The kernel keeps the write's file description until it ends, and so
that description's locks. So the writer locks a byte, and the segment gets no new keeper while that is held. The simulator lands a killed keeper's zeros up to 100 ms late, and catches a build that ignores the lock with its first seed.

**A cost that we missed at first.** To end the kernel's queue takes 50 to 90 ms on a busy machine, and a dying process waits for that before its locks go. Our first form kept a queue for the life of each thread that had ever zeroed.
Now there is one only beside a resident, and only until the filler has nothing to do.

## The cycle

| each alone, at 25,000/s | cycle | p50 | turn p99 |
|---|--:|--:|--:|
| looking at the files after the sync | 192 | 443 | 1,146 |
| **while the disk writes** | **173** | **410** | **994** |
| and sending each copy as soon as it is written | 174 | 415 | 1,014 |
| and waking 40 µs earlier | 175 | 413 | 1,039 |
| only one copy, which bounds what parity could gain | 163 | 392 | 985 |

The look is made again if the sync ends over 0.5 ms after it, so a slow disk is checked as before. A lone writer made 3,500 commits/s; 3,700 with the early look or with polling; and 4,100 with both.

## A session's first second

Every run had a stall of 12 to 14 ms at 0.96 s, in which no commit was ordered. We first blamed a kill, and then the main file's first growth. But it came a second after the opens, when each of 48 tenders put one part
of the index in a huge page, which takes down every process's mapping of it. Now the first joiner makes them all, before there is a crowd. The stall was not seen again, and in runs of 1.5 s p99 went from 6.9 to 8.5 ms to 2.0 to 2.3.

Each process's first commit also allocated and synced the same reserve. Now they take turns. With 200 processes at 100,000/s the first second's p99 went from 37 to 28 ms, in one run each; with 48 it made no difference.
What remains is about 6 ms of syncs for the in-use mark and the first zeros. At 100,000/s the queue behind that takes 0.1 s to clear, and sets a short run's p99.9.

## Waking a crowd

| how 48 saturated writers are woken | commits/s, two runs | CPU a commit |
|---|--:|--:|
| they wake each other as the flush begins, as in 0.3.0 | 79,800 | 146 |
| the resident starts that as the flush ends | 79,600; 86,800 | 98; 93 |
| an usher starts it 20 µs before the end | 91,800 in the second | 98 |
| **60 µs before** | 83,900; 95,600 | 109; 102 |
| 110 to 120 µs before | 87,500; 99,300 | 118; 101 |

With 200 processes at 100,000/s and faults, the first run's turn p99s were 3,586, 2,431, 2,051 at 60 µs and 2,533 at 120, so 60 was chosen. The spinners had taken the committers' cores.
With 200 saturated, an usher lost 16%, and there is none. Leaving stragglers for a round longer changed nothing, and having the resident wake two, not four, lost 7%.

## What lost

**Direct writes of both copies in one submission.** A small program had them at 100 µs against 121 with 4 KiB, and 123 against 145 with 16 KiB, on the interrupts' core; elsewhere at 125 against 121.
In the engine, a stand-in reached the sync after 100 µs against 98. It still had to write the log for its readers, and the usher and the look at the files already fill most of the wait.

**Writing the next flush during this one's sync.** A small program did so with a second thread, and its times went into a model of the 47 writers. In two runs on 512 MB:

| the next write starts | cycle | a flush | the model's p99 |
|---|--:|--:|--:|
| after the sync | 105; 127 | 105; 127 | 644; 733 |
| 5 µs into it | 65; 77 | 124; 150 | 660; 728 |
| 25 µs into it | 87; 87 | 110; 117 | 628; 679 |
| 45 µs into it | 111; 113 | 112; 126 | 625; 654 |

That is 3 to 11% at best, for another spinning core. Where the cycle shortens, the padding grows with the number of flushes, and so do the zeros and the checkpoints that make the tail. It was not built in the engine.

**Framed parity was not built.** It writes at least what one copy does. One copy alone took 6% off the cycle and 1 to 10% off turn p99, added 8% to the rates of one and of 48 saturated writers, and gained nothing on the
cloud disk (12,613 against 13,307, in noise of that size). Parity survives less, and was to be kept only for a clear gain. It would save a request in each flush, but by arithmetic a cap of 3,000 then allows
overlapped flushes 0.72 ms apart, of which a queued commit needs two: no better than today's one cycle of 1.36.

**Nobody sleeps.** p50 went from 417 to 382 and turn p99 from 1,036 to 967, for twice the processor time. Saturated, it lost 12%.

**Smaller writes by checkpoints.** At S=2, 3% of commits met a checkpoint's write, and they were a quarter of those above p99. Requests of 64 KiB in place of 256, a pause after each, and leaving out the sync before
each rest gave turn p99s of 1,039, 1,045 and 1,055 against 1,036. With 200 processes at 100,000/s they gave 2,352, 2,624 and 2,306 against 2,431.

**Less patience with a stalled resident,** 1 ms for 3: p99.9 was 1,831 against 1,873.

## Each part of the tuning, turned off

| without | where it matters most | costs | |
|---|---|--:|---|
| the resident | turn p99 at 25,000/s | +103% | kept |
| polling | the same | +32% | kept |
| the usher | the same; the rate of ten writers | +21%; -29% | kept |
| the post | turn p99 at 25,000/s | +12% | kept |
| waiters who wake each other | the rate of 200 saturated | -37% | kept |
| the timekeeper | the rate of three writers, with 1 ms syncs | -32% | kept |
| the waiter who stands by | turn p99 at 8,000/s | +17% | kept |
| the resident's gathering | the rate of ten writers; [27% on the cloud disk](flush-cycle.md#when-to-flush), earlier | -10% | kept |
| waking a crowd as its flush begins | the rate of 48 saturated | -3 to 0% | **deleted** |
| inviting an usher during the gathering | p99 on the cloud disk, three runs | -1 to +3% | **deleted** |
| the rehearsal of the write, once that is gone | the same; turn p99 | +8%; +13% | kept |

The learnt cap and the giving way of limited writers were not timed again. Each is for one kind of disk, where [it](capped-disks.md) [gained](limited-writers.md) several times over.

## What is left

Whole runs with tracing, and with variants taking turns, so the finished form alone should be no worse. Each is one run.

| | aim | measured |
|---|---|---|
| p99 at 25,000/s with faults, 58 s | 0.85 ms, twice the floor | 1.28 ms, and 1.13 once the log had its size |
| its p99.9 | 3 ms | 3.4 ms before the first second was mended, and 1.9 after 15 s |
| the same on the cloud disk, 36 s | 11.1 ms | 16.1 ms; in another run 14.0 once the log had its size |
| 200 processes at 100,000/s with faults, 27 s | p99 of 3 ms | 2.6 ms; 7.3 on a busier host, with the earlier waking among the variants |
| 48; 200 saturated, once the log had its size | 130,000; 250,000 | 95,600; 178,400 |
| CPU a commit at 25,000/s | 100 µs | 170 to 185, of which 40 are the resident's core |
| a commit of 1; 4; 10 writers, in flushes | 1.3 | 1.2; 1.5; 1.7. With 0.35 ms syncs, ten take 1.3 |
| a lone writer, 4 s | above SQLite | 4,900/s against 5,570. Four writers make 15,500 |

The model above says what twice the floor takes: a cycle of about 130 µs, which the small program has and the engine, at 173, lacks. The engine's kernel calls and its disk's answers are each 10 to 20 µs slower than the same
calls alone. We guessed at the log's size, but 512 MB was as quick as 8; the cause is not known. On the cloud disk the cycle is 1,400 µs, of which 1,050 are the sync and 290 the wait for queued writers to pass the commit turn.
Leaving out the look at the files, which a slow flush cannot hide, would take 5 to 11% off that p99.
