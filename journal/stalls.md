# Background work that stalls commits

**The problem.** The goal is a p99, so whatever slows 1% of the time decides it. The gateway's p99 was 3 to 6 ms in a session's first 20 s and 1.6 to 2
afterwards, and one service under a CPU limit fell 12 s behind.

**How we looked.** Variants took turns every 200 ms. We also traced each commit, write, sync, allocation and step of a sweep, and asked what the slowest 1% of
commits had overlapped. The runs are the gateway at S=2 and 25,000/s, on 24 cores and ext4 with no journal, before the resident flusher. Builds shared the
disk and the host, so only figures within one run compare. Syncs of 10 ms came every 5.12 s, which is the period of the kernel's write-back; we take them for the builds' files.

## Filling the log with zeros

A segment was filled in 32 steps, half a millisecond apart. The first guess was that the log's sync waits for the filler's dirty pages, and that direct writes would cure it.

| one run of 20 s; steps back to back | p50, µs | p99 |
|---|--:|--:|
| no filling in that turn | 704 | 2,596 |
| 128 KiB, as it was | 740 | 7,244 |
| 512 KiB | 700 | 4,368 |
| 512 KiB; 4 MiB, each in one write to pages that were read ahead | 708; 716 | 5,324; 7,340 |
| direct, 1 MiB; 4 MiB, and read back into the cache | 700; 708 | 3,508; 3,680 |

Direct writes halved the p99, but the trace showed that 75% of the slowest commits still overlapped a fill, which took 2% of the time. In a probe with no engine, each
step slowed about one flush, whatever its kind: it changes the file's extents, which the next sync must write. One slow flush is soon made up. A queue needs several in
a row. So we spread the steps over the time in which the log fills a segment.

| p99 of the median turn, µs | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| no filling in that turn | 3,590 | 8,431 | 9,501 |
| as it was | 5,938 | 24,692 | 13,135 |
| spread, 128 KiB | 3,708 | 10,726 | 10,465 |
| **spread, 256 KiB** | 3,360 | 8,402 | 8,534 |
| spread, 256 KiB in one write | 3,883 | 21,900 | 11,263 |
| spread, 512 KiB in one write | 4,229 | 15,591 | 10,443 |

In two other runs the p90 was 1,484 and 1,904 with no filling, and 1,528 and 2,192 for the winner. Spread steps of 32 KiB gave 1,660 and 2,232, of 64 KiB 1,820 and 2,128, and direct
ones of 128 KiB 1,700 and 2,428. So direct writes add nothing, and were dropped. The winner also halves the steps, to about 50 a second, which suits a disk that counts requests; that was not timed on one.

The trial paced by the log's position. The engine pauses by how many segments are ready, which needs no polling, and made 52 to 55 steps a second against the trial's 48. A session
now also leaves its first, unfilled segment as soon as one is ready, and not three. That was not timed by itself.

**A mistake.** Whoever saw that the main file should grow also started a filler. That was harmless while fillers ended soon. Slow ones piled up, each with a segment of its own: one run made 156
steps a second for 2 s, and then none for 4. With only the log's own request starting one, it was 43 to 46 throughout.

**It shows again with the resident flusher,** whose flushes are quicker. In the one calm run the median turn's p99 was 1,355 µs with no filling and 2,589 with it, though that turn also had to catch up.
Single writes of 64 KiB gave 1,443 there. But in two noisy runs with no pause they gave 13,297 and 14,578, against 10,074 and 11,261 for today's. Direct writes of 256 KiB gave 2,100, 10,226 and 8,140, and
[won later](awake-cores.md#filling-the-log) on a quieter machine. But a session's first 250 MB of log are still slower than the rest.

At S=40, with turns of 200 ms over 29 s, the median turn's p99 was 834 µs with no filling. It was 1,571 with steps of 256 KiB, which also had to catch up after the idle turn, 1,399 with 64 KiB,
2,138 with 1 MiB, and 933 with 256 KiB that were left for the next sync to send.

No trace showed a segment being trimmed.

## Growing the main file

The call takes 16 to 48 µs at the median, and the commits near it were no slower. But with 1,000 processes one run stalled for 142 ms in its seventh second, and even timers were 15 to 70 ms late. We infer a herd: each
committer who saw the wish to grow started a thread and took two slots, until one of those threads had cleared it. Now the first to see it clears it. In one run since, the p99 of the two seconds around the first growth was 2.4 ms, where it had been 64.
That run still had a wait of 43 ms beside a slow piece, which was not explained.

## A session's first second

We traced every uninterruptible sleep with its stack. All the workers open the database first, and then start together.

| cause | seen as | cure |
|---|---|---|
| Each handle synced the directory and wrote the in-use mark | 37 syncs of the directory in 2 ms, and 87 ms of waits to write | One does it, and the others wait a moment |
| Each handle allocated its staging space | on XFS, 121 calls of `fallocate` waited 671 ms in all. Each locks out every page fault | A shared word says how much has space |
| On XFS a `pread` of the log takes the file's lock, until the handle has read enough to map the log | 14,390 sleeps and 9.9 s in the first 0.4 s, in a convoy with the flusher's write | There the log is mapped at once. 185 sleeps and 0.46 s were left |
| Each process faulted twice on each huge page of the index: to read, and after a shootdown to store. The second locks the page while ext4 goes through its 512 buffers | with 1,000 processes, 85 s of sleeps in the first 0.4 s | A joiner that may write takes those faults as it opens |

Our first cure for the last only had the second handle load the pages. That left the queue for the stores.

| the first second's p99, ms; single runs | before | with the first three | with all four |
|---|--:|--:|--:|
| 48 processes, S=40, ext4 | 11 to 18 | 6 to 9 | 7.3; 7.5; on a smaller file, 8 to 26 |
| 1,000 processes | 157 | 122 | 31; 14 |
| XFS on a loop device, S=1, 15,000/s | 277 | | 11 |

What is left lasts about 40 ms. No lock stands out in it: each process is touching its memory and filling its caches for the first time, and then has a queue of its own to work off.
At 25,000/s that XFS disk was near all that 48 writers can do on it, and in a slow hour it fell behind with either build.

## The write-back of `-shm`

This machine lets pages stay dirty for 600 s, so no short run had seen it. The usual is 30 s. We forced one every 3 s.

| 2,300 to 2,700 dirty pages | the write-back | p99 of the commits near it | longest wait |
|---|--:|--:|--:|
| small pages | 172 to 294 ms | 207 ms | 270 ms |
| **the index in huge pages** | 17 to 33 ms | 23 ms | 28 ms |

That was 85 µs a page, far more than the disk needs. We infer that it goes on protecting the page in 48 processes, each by an interrupt. Every 30 s it would be nearly 1% of the time, and more
with a larger database. What is left is mostly 10 MB going to the disk.

**The cost** is clearing the pages. Opening a 2 GB database, committing once and closing took 5.2 and 6.4 ms, against 4.5 and 5.4. Databases under 64 MiB are therefore left out. Waiting until a session
proves busy was rejected: pages that are already cached stay small. The hint needs large folios in the file system, and only ext4 on one kernel was measured.

**What is left is interrupts, and not the disk.** At S=40 three forced write-backs took 30 to 39 ms to submit, and 0.4 ms more to finish. The longest waits were 20, 30 and 40 ms, the last in a noisy second. In the traced one, 28 of those 39 ms
went on flushing other processors' TLBs: once for each of 9 huge pages in each of 48 processes, with the page locked. The longest wait for the log's own write was 4.5 ms. **So this misses the aim** of 20 ms over the longest sync, in two runs of three.
Only fewer pages or fewer storing processes would shorten it. A smaller index costs every commit more neighbours, and was not tried. Writing back ourselves cannot keep a page clean that is stored to every few microseconds.

Readers on btrfs waited for all of a write-back. [snapshots-by-lock.md](snapshots-by-lock.md) has the cure.

## Sweeps

| one run, after its first 20 s | share of commits | p50, µs | p99 | mean sync |
|---|--:|--:|--:|--:|
| near no background work | 78% | 689 | 2,145 | 263 |
| near a step of a sweep | 7.4% | 756 | 2,244 | 291 |
| near one of its writes, 229 a second of 53 KB | 2.7% | 833 | 2,440 | 338 |
| near its sync | 0.2% | 920 | 2,479 | 351 |

Steps overlapped 8.1% of the slowest commits, which is about their share. So the pace was not changed. A fresh database of 2 GB has cheap sweeps; an aged or larger one was not traced.

## The last close

It is one sweep at full speed. Its profile was flat, but for waiting on memory as chains were followed, which was a fifth to a third.

| change | share of the close that it went after |
|---|---|
| Follow the chains of 32 pages side by side first, only to preload them | copying entries fell from 21% of the profile to 17%, with the preloading, at S=10; from 33% to 17% with 13 entries a page |
| Loop only over a group's changed pages | about 8% at S=10 |
| Read a run's bundles 16 KiB at a time, and grow an extent in place | `pread` and its check were 15%, and extents 6%, at S=40 |

| s | backlog | before | the first two | all three |
|---|--:|--:|--:|--:|
| S=10 on tmpfs, beside builds; the same bytes | 214 MiB | 1.08; 0.94 | 0.66; 0.56 | 0.55; 0.62 |
| S=40 on ext4, with every level of bundles in use | 148 to 157 MiB | | 1.70; 1.86; 2.36 | 1.10 |
| the same | 113 to 116 MiB | | | 0.78; 0.89 |
| the same | 14 to 37 MiB | | 0.72 to 0.82 | 0.43 to 0.75 |

**So at S=40 it is under a second only up to a backlog of about 130 MiB,** and a sweep lets that reach 250. About 0.4 s does not depend on the backlog. We infer that even a short log touches most leaves of the map, of 156,000 groups,
and makes every zone merge. Before the third change, a close of 1.86 s and its opening were 42% kernel: reading 13%, writing and sending 14%, and closing the files 6%. No function of ours had over 6%.
The rest needs a sweep on several threads. We did not build that, since it would put locks into every piece for the sake of one call after a crash.

## One process pays for the checkpoint

24 services had 0.1 cores each, and a sweep needed 0.8 s of CPU. The figure is how far the worst service fell behind.

| | behind | note |
|---|--:|---|
| as it was | 11.7 s | 0.16 s under one shared limit |
| hand the turn on after 300 ms by the clock | 1.5 s; 7.5 s | the first used 2.3 of the 2.4 cores; the second ran beside builds, and a shared limit gave 1.4 s |
| and list only the used part of the index | 0.38 s | 1.9 cores, so part of this gain is a quicker hour |
| the same, later | 1.6 s | 2.3 of the 2.4 cores, so nobody had much to catch up with |
| the same, on eight cores that some thirty other jobs shared | 11.3 s | a shared limit gave 5.5 s |

The clock runs out sooner for a holder that is held back, so nothing needs to detect a limit. A successor lists the pages again, in 5 to 12 ms. A handle that orders over a quarter of the
records keeps its sweep, so a lone writer pays nothing. A session's first listing took 46 to 63 ms of CPU, since it touched all of the index's 16 MiB. That alone put a service 0.8 s behind.

That was still marginal, for three reasons. A limit mostly strikes while the holder rests between steps, which was not counted. The last holder often took the turn straight back. And a sweep goes only as
fast as its holder, who shares 0.1 cores with its own application. So the backlog grew, chains got longer, and at last everyone was delayed.

| a copy of that test, with limits of their own | behind | the sweep |
|---|--:|---|
| count lateness too, 250 ms, and let the rested go first; beside a full test run | 1.59 s, every service alike | one in 30 s, with 25 takeovers |
| the same, in a calmer minute | 0.23 s | 4,000 pages a second, where the log needed 6,500; the backlog passed 288 MiB |
| **and a stint of a third of the known quota, with listing by ranges**; ext4 | 0.20 s | kept its pace: two in 32 s, and no takeover |

A stint of 3 ms mostly ends before the limit strikes, so the sweep gets everyone's spare time. It makes many more pieces, each with a sync, but only under such a limit. Listing by ranges makes that affordable in a large
database, and was not timed by itself. The test itself then gave 0.10 s with limits of their own, and 0.12 s with a shared one.

The commits themselves take 1.3 cores of the 2.4 with an empty log, and 2.0 when it holds 128 MiB, since each follows its pages' chains. That is now the margin.

A writer with a limit on disk requests is [another matter](limited-writers.md).

## Bystanders

S=1 at 15,000/s, one run, as p99 in ms before, during and after:

| | before | during | after | |
|---|--:|--:|--:|---|
| a transaction of many keys | 17 | 3.4 | 3.1 | |
| one of many bytes | 3.1 | 9.3 | 3.0 | three times |
| backup | 3.1 | 3.6 | 2.0 | |
| restore | 2.0 | 22 | 25 | p50 rose from 0.73 to 3.5 |
| compaction | 25 | 4.5 | 5.8 | it took 256 s, which fits four waits for the report's snapshot |

A restore kept 1 MiB in the disk's queue. With 256 KiB the bystanders' p50 was 1.2 to 2.0 ms and not 3.2 to 3.6, but the restore took 1.3 to 1.7 times as long. We had thought that it could not tell whether anyone shares the disk.
It can: every 200 ms it lets its queue drain, waits 4 ms, and looks whether the device's count of writes has moved. The two tables are from one run each, at S=0.5 and 25,000/s.

| a restore of 495 MB | took, s | bystanders' p50; p99 | p99 before; after |
|---|--:|--:|--:|
| at full speed | 0.86 | 7.1; 53 | 2.2; 2.7 |
| 64 KiB, then 0.2 ms | 3.6 | 0.94; 9.3 | 2.7; 13 |
| **64 KiB, then 0.45 ms** | 5.5 | 0.63; 3.4 | 13; 2.2 |
| the same, as built, in another run | 5.6 | 0.46; 1.2 | 1.0; 1.3 |
| 32 KiB, then 0.2 ms | 6.0 | 0.64; 4.0 | 2.2; 2.0 |

| a transaction of 100 MB: pages a chunk, and the gap | took, s | bystanders' p99 | before; after |
|---|--:|--:|--:|
| 96, as long as the chunk, as it was | 0.70; 0.63 | 20; 5.8 | 0.84 to 1.3 |
| **32, 1 ms** | 1.0 | 2.9 | 1.3; 2.9 |
| 16, 0.5 ms | 1.1 | 4.0 | 2.8; 1.2 |
| 16, 1 ms | 1.8 | 2.1 | 1.2; 0.8 |

Its flushes carried a whole chunk each, and others' commits waited for them. The last row is the gentlest, but writers of the same keys wait for as long as the transaction has priority, so we stopped at 32.

**That run was a lucky one, and the aim of twice is missed.** As built, later runs gave 23 to 58 ms for a session's first such transactions, while the log is still being filled, and 7 to 16 for later ones, against 1.1 to 1.8 before and after.
The old chunks, run just before the last of those, gave 74 to 117. The slow commits come while the pages are being written, at about 100 MB/s, which zeros and the checkpoint then write again. A lower rate is the only cure that we know.

## Busy readers on every core

48 writers at 25,000/s and 8 readers share 8 cores. The commits fell behind for good, at 17,000 to 21,000 a second. A trace of the scheduler showed why. The flusher stood ready without a core for 223 ms of 500, and slept for
only 55. A woken committer waited 0.15 ms at the median and 3.6 at the p99. The kernel lets a busy thread finish its slice, and since the cores were taken there was no resident, so each flush also waited for its flusher.

| runs of 4 or 5 s, on a noisy guest | commits a second | p99 of a second, ms |
|---|--:|--:|
| as it was | 17,000 to 22,000 | growing |
| the resident stays | 16,000 | growing |
| and asks for slices of 0.1 ms | 15,000 to 23,000 | growing |
| readers yield every 20 to 100 µs, alone | 16,000 to 22,000 | growing |
| **the resident stays, and readers yield** | 24,000 to 25,000 | 4 to 138 |
| and short slices too | 22,000 to 26,000 | 13 to 432 |

Short slices gained nothing that we could see, and were dropped. As built, one run of 5 s gave a p50 of 18 ms and a p99 of 327, against 1,107 and 1,778 without; the readers made 2.0 million gets a second and not 2.8.
An earlier build had once kept up by itself, at a p99 of 118. **The aim of 20 ms is missed.** Even with no readers, these 8 cores made only 40,000 to 72,000 commits a second, so there is little to spare for making up a delay.

A resident that stays also helps a saturated machine. With 48 writers on 8 cores it gave 57,000 to 73,000 a second, against 39,000 to 43,000 in one run and 44,000 to 73,000 in another. With 200 on 24 cores, one pair of runs showed a gain and one none.

Other programs do not yield. Beside eight busy loops the commits still fall behind, at about 9,000 a second; with short slices and the resident it was 14,000, in one run.
