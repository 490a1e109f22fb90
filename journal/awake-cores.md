# Halted cores, and the flush's slow cycles

**The problem.** With a [resident flusher](flush-cycle.md) the gateway's p99 was 3.2 to 3.7 times the floor. Most commits above it had met a cycle of over 600 µs, and nobody knew
what those were. 48 saturated processes made a quarter of the ideal rate.

**What was chosen.** The resident runs on the core that takes the disk's interrupts, and a second thread keeps that core from halting. The log is filled with zeros past the page cache.
A crowd starts to wake as its flush begins. Direct writes of the log itself, overlap and waiting for queued writers were tried again, and lost.

Figures are in µs, for the gateway at S=2 on 24 cores of an AMD EPYC guest with Linux 7.3, ext4 with no journal and a virtio disk of one queue. Builds ran on its other eight cores. Variants took turns every
70 ms, each table is one run unless it says otherwise, and every stage was traced. *Turn p99* is the p99 of the median turn, which leaves out stalls and repeats to about 5%. The trials' code is in 8656878.

## What the slow cycles were

We traced each stage of each commit and flush, and the block layer's requests.

| cause | how it showed | what was done |
|---|---|---|
| the resident's halted core | 51 µs from the end of the disk's cache flush to the return of `fdatasync`, and at times 700 | [the post](#the-post) |
| filling the log | 44 steps a second for a session's first 19 s. Each made two cycles of 400 to 650 µs, and they met 53% of the commits above p99 at S=40 | [direct fills](#filling-the-log) |
| the inode | Each tick of the kernel's clock, a write changes the file's time. With no journal `fdatasync` then writes the inode: 250 cycles a second, each 60 µs longer at the post and 160 away from it | nothing. We found no way to write without changing the time |
| a checkpoint's writes | 120 to 140 cycles a second at S=40, 30 µs longer | nothing more |
| a resident that is stopped or killed | 3.6 ms, once in 7 s: a tenth of the commits above p99 | nothing. By arithmetic no patience at all would take 2 to 4% off p99 |
| other programs | a compiler's 1 MB writes each held the log for 1.5 to 2.7 ms | |

Our guess had been checkpoints. They met 6 to 13% of the commits above p99, in three runs at S=40.

## The post

A small program made durable writes of 2.5 KB, with the methods taking turns:

| | p50 | p99 |
|---|--:|--:|
| buffered, polled | 141 | 254 |
| direct, polled through AIO; through io_uring | 141; 148 | 269; 264 |
| buffered, with a thread that keeps its core awake | 147 | 250 |
| buffered, on the interrupts' core | 140 | 363 |
| **both** | **128** | 231 |
| both, with no poll | 135 | 233 |
| both, direct | 127 | 226 |

| in the engine, at 25,000/s with faults | p50 | turn p99 | cycle | cycles over 600 a second | CPU |
|---|--:|--:|--:|--:|--:|
| before | 443 | 1,183 | 164 | 22 | 182 |
| a second thread on the resident's own core | 518 | 1,388 | 206 | 30 | 200 |
| on the interrupts' core, alone | 431 | 1,123 | 163 | 13 | 178 |
| **both** | **400** | **969** | 148 | 6 | 182 |
| both, with no poll | 429 | 1,041 | 171 | 5 | 199 |
| both, and the second thread is the usher | 490 | 1,355 | 202 | 15 | 162 |

Only the two together pay. **Our wrong guess** was that the second thread alone would do: it took the small program from 169 to 127 µs in our first run. But builds were then keeping the interrupts' core awake.
In the finished form, p50 went from 409 to 384 and the whole run's p99 from 1,175 to 955. On eight cores that included that one, they went from 606 to 414 and from 2,125 to 1,308. When the guest waited for its host for
nearly a tenth of the time, turn p99 went from 13,053 to 5,938.

Pinning had [lost badly](flush-cycle.md#who-wakes) on Linux 6.18. That trial's second thread also woke the waiters, and had the resident's priority. Here a niceness of 0 and of 5 were alike (811 and 819). We chose 5, so
that a kernel whose `sched_yield` is weaker cannot make the resident wait. **The finished form was not timed on an older kernel,** nor on a disk with several queues or below a volume manager, where it is not used.

Three things went wrong, and shaped it:

- The resident stalled for 3 ms after 8 kills of 24, where one in 48 should hit it. A trace of that core showed killed processes freeing their memory there, for 7 to 15 ms each, in a thread that was still bound. So a thread unbinds when idle, and the second thread tries the core first.
- A bound thread would take its process for one with a single core, which stops all spinning. We saw that by reading.
- Two databases on one disk both took the core, and turn p99 rose from 1,860 to 2,570. Now the second thread measures how much of the core others use. In a later run one had it (990 against 1,140) and the other did not (1,250 against 1,130).

With a busy loop bound to that core, p99 was 1,062 against 1,085 with the post turned off.

## Filling the log

Zeros in the page cache are part of the log, so the next `fdatasync` waits for them, then for a kernel worker to convert their extents, and then writes two blocks of metadata. Two runs at 25,000/s:

| a step of | turn p99 | |
|---|--:|---|
| 256 KiB, buffered, in 64 writes | 1,440; 1,472 | as it was |
| 256; 128 KiB in one buffered write | 1,376, 1,342; 1,190, 1,168 | |
| **256 KiB direct, and read back** | **1,177; 982** | |
| 256; 128 KiB direct through AIO | 1,084, 964; 1,107, 973 | a write could outlive its process |

In two more runs direct steps of 32, 64, 128 and 256 KiB gave 982, 919, 888 and 974, and 1,294, 1,184, 1,188 and 1,191. So the size hardly matters, and it was left. A direct write holds the file's lock, which the flusher's
write then waits for: 220 µs at 64 KiB and 520 at 256. So it is used only beside a resident on a quick disk, when the cores are not short. Leaving buffered zeros for the next flush to send gained nothing, in one noisy run.

## Waking

| 48 saturated | commits/s | from a sync's end to the next flush | to the waiter's return | CPU |
|---|--:|--:|--:|--:|
| no post, and woken after the flush | 87,500 | 58 | 142 | 102 |
| the post | 93,900 | 58 | 140 | 102 |
| **and two are woken as the flush begins, who each wake four** | **107,800** | 4 | 32 | 117 |
| three | 109,600 | 3 | 10 | 121 |

With no post, waking ahead lost (85,400 against 94,100, in another run), and with 200 processes it lost too (88,700 against 108,300). So it needs about a core for each waiter. Putting the last round's wake off until the
next write had started also lost (60,800 against 76,100).

Each round now sleeps on a word of its own, since each wake had searched all sleepers under one lock of the kernel's. A prototype took 200 saturated processes from 111,000 to 122,000 commits/s, and their CPU from 158 to 136 µs.

At 25,000/s the usher is a little late: a waiter returns 25 µs after the sync, on average. The resident's waking two or three itself made that 13 to 15, for 13 to 24 µs of CPU and no better p99. Timing the usher by the median
flush, not the mean, gained 11 µs on a busy host and nothing on a calm one.

## What lost

**Direct writes, polled and overlapped.** The stand-in again wrote sectors to a second file and paid nothing for padding or for reading the recent log, but this time it polled through AIO.

| | buffered | direct | |
|---|--:|--:|---|
| a cycle at 25,000/s, with no post | 226 | 217 | |
| a saturated cycle at the post | 192 | 184 | 114,000 and 118,400 commits/s |
| saturated, with each write sent before the last one's sync | | 44,000 commits/s | against 68,100 for direct alone, on a busy host |

That is 4% at best, which padding and a second copy of the log would have to be paid from. So the safe form was not built. What the probe with two spinning flushers had, and the engine lacked, was by our reading not its direct writes
but writers that work for 6.5 µs, a log that is already filled, and no faults. We did not run it again.

**Waiting for queued writers.** A commit that follows its process's last one just misses the next flush, and takes two cycles. A model said that holding the flush for those who have begun would take 19% off p99 with flushes of
175 µs, 12% at 150 and nothing at 125. In the engine at the post, p50 rose from 372 to 394 and turn p99 went from 884 to 862; in another run they went from 400 to 447 and from 969 to 1,056. The post had used up the gain.
