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
Single writes of 64 KiB gave 1,443 there. But in two noisy runs with no pause they gave 13,297 and 14,578, against 10,074 and 11,261 for today's. Direct writes of 256 KiB gave 2,100, 10,226 and 8,140, and are the next
to try on a quiet machine. So a session's first 250 MB of log are still slower than the rest.

No trace showed a segment being trimmed.

## Growing the main file

The call takes 16 to 48 µs at the median, and the commits near it were no slower. But with 1,000 processes one run stalled for 142 ms in its seventh second, and even timers were 15 to 70 ms late. We infer a herd: each
committer who saw the wish to grow started a thread and took two slots, until one of those threads had cleared it. Now the first to see it clears it. In one run since, the p99 of the two seconds around the first growth was 2.4 ms, where it had been 64.
That run still had waits of 157 ms in its first second, and of 43 ms once beside a slow piece. Neither was explained.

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

**Readers on btrfs still wait**: 1,979 ms in a stall of 2 s, against 16 on ext4. btrfs makes a store wait for its page's write-back, and a reader must announce its snapshot. Announcing by a byte lock would put
two system calls on a read of 0.2 µs, and memory that is no file was [rejected](shared-memory-in-a-file.md). Neither was built.

## Sweeps

| one run, after its first 20 s | share of commits | p50, µs | p99 | mean sync |
|---|--:|--:|--:|--:|
| near no background work | 78% | 689 | 2,145 | 263 |
| near a step of a sweep | 7.4% | 756 | 2,244 | 291 |
| near one of its writes, 229 a second of 53 KB | 2.7% | 833 | 2,440 | 338 |
| near its sync | 0.2% | 920 | 2,479 | 351 |

Steps overlapped 8.1% of the slowest commits, which is about their share. So the pace was not changed. A fresh database of 2 GB has cheap sweeps; an aged or larger one was not traced.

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

A restore keeps 1 MiB in the disk's queue. With 256 KiB the bystanders' p50 was 1.2 to 2.0 ms and not 3.2 to 3.6, but the restore took 1.3 to 1.7 times as long; with 128 KiB, 1.0 to 1.5 ms and
twice as long or more. It cannot tell whether anyone shares the disk, so it was left.
