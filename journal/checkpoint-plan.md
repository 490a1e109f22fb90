# What a checkpoint writes, and how fast

**Two problems.** A checkpoint used to copy the whole backlog, every 48 MiB of log, 14 pages each millisecond.

1. It freed nothing until it ended, so a full log stopped commits for up to 4.2 s ([bugs.md](bugs.md), 36).
2. On 40 GB at 25,000 commits/s, p99 was 193 ms and 357 ms in two runs, where the ceiling's was 1.1 ms.

Unless stated, figures are single runs of that load on a 32-core virtual machine, with other work on 12 of its cores. The
trials ran without the final check of every row, which the runs in performance-history.md have.

## What the disk does

We had blamed "random writes" without looking. Block-layer traces, and a probe that only rewrites pages of the 40 GB file, showed:

- The virtual disk serves one request at a time. A page costs about 20 µs, and a flush of the log about 70.
- After some seconds of random writes it begins to pause, for 1.4 ms and at once for 1 ms more, every 50 pages or so. The
  pauses end on millisecond ticks. Every request waits, the log's too. Now and then it crawls for 200 ms.
- This comes in cycles of 32 s: about 11 s clean, then 20 s of pauses.
- The same rate on the ceiling's 16 GB file gave no pauses, even at 14,000 pages/s. So the ceiling does not show this limit.
- Denser passes helped. At 12,000 pages/s, passes of 30,000 pages over the file gave 49 to 273 pauses a second, and passes of
  280,000 gave 1 to 103.

That fits a host which throttles dirty memory and counts it in large units. We could not see the host, so it is an inference.
Three things followed from it: write fewer pages, write them closer together, and never queue many ahead of a flush.

The machine also evicts file pages that have been idle for a minute, so every long run is partly cold. That was not the cause: the run
with 193 ms made only 310 device reads a second.

## Designs

| design | commit | log, MB | p99, ms | p99.9 | a typical second's p99 during the pauses |
|---|---|--:|--:|--:|--:|
| whole backlog, 14 pages a millisecond | d8c4784 | 126 | 193; 357 | 258; 419 | 3 to 40 |
| bands of 32 MB by age, 4 pages at a time | e999e4e | 176 | 14 | 172 | 3.3 |
| the same, 16 pages at a time | e999e4e | 164 | 5.8 | 22 | 4.0 |
| whole backlog, every 154 MB | 7763686 | 348 | 6.2 | 16 | 3.4 |
| slices, in 4 MB stripes, log at 72% of the cap | 8dfccfb | 419 | 4.2 | 25 | 3.9 |
| the same, resting for up to 150 ms after a pause | 8dfccfb | 470 | 6.2 | 18 | 3 to 7 |
| slices, one batch in flight, log at 60% | not kept | 365 | 4.7 | 35 | 3.7 |
| slices, in 64 MB stripes, log at 72% | b68cc19 | 411 | 3.2 | 117 | 3.0 |

Each row is a whole build, so neighbours differ in more than the one thing named. Nearly all the gain came from small batches that give way. The rest is within the luck of meeting a 200 ms crawl, so slices were
chosen for what can be counted:

- **Bands by age** fix problem 1 but make sparse passes, one for each band.
- **One long pass** is dense, but the log must hold two of them, and problem 1 returns.
- **Slices** need the log to hold only one pass and a sixteenth, and free it a sixteenth at a time. Device bytes a commit fell from
  3,700 to between 3,200 and 3,400, partly through smaller records. They cannot free anything until each has had a turn, as after a
  recovery, so bands by age stay for a log that is nearly full.

Every checkpoint raises the horizon, if only by one record. That looks wasteful, but it let the whole protocol for late writers and
carried pages stay as it was.

On a second machine, with a slower disk, three alternating 65 s runs with faults gave a p99 of 3,959, 3,758 and
3,020 ms before (the rate did not hold) and 260, 432 and 84 ms after (add9da5). Most of that was one stall, 42 s in: the first
round of slices had given way until the log was nearly full. Since 668eebe the pressure rises from half the cap.

Three ten-minute runs of 668eebe there had a p99 of 23, 157 and 18 ms, with a median second's at 9 to 10; the ceiling's was over 1 s.

We then tried pressing by the backlog that the slices so far *foretell* (bc31b2c). In three alternating 75 s runs the log's peak fell
from between 432 and 482 MB to between 415 and 428, but p99 was 13, 90 and 24 ms against 9, 13 and 56. It was taken out. What helped
was not in the checkpoint at all: see [load-requests.md](load-requests.md).

## Wrong guesses

- **That a denser pass would end the pauses.** With a pass of 29 s they still filled half the time.
- **That resting long would let the host catch up.** The backlog grew instead, and the large batches needed to cut it were worse.
- **That page 1's stamp still proved the main file current.** It now runs far ahead of the horizon, so a copy from 16 checkpoints ago
  passed. A review found that before any test did.

## What it costs

- **Disk and time.** Under load the log is 300 MB, not 126. Reopening after a kill takes about 200 ms, not 50. The last close has more
  to write. The index has twice the buckets.
- **Bursts of log.** A long backlog is a debt of random writes, which must be paid before the log can turn over faster. A 100 MB
  transaction every second filled the log, and bystanders' p99 was 1.5 s with the log at 70% of the cap. Slowing outsized committers to 10 MB/s made that
  0.5 s, but the transaction took 10 s while holding priority on hot keys. We settled on half the cap and 33 MB/s, which were measured only together: one such
  transaction passes unnoticed (158 ms; bystanders 1.1 ms), and a stream of them still does not (up to 4.3 s; bystanders 0.6 s).

## An overload stopped everyone for 3 s

The delete-heavy shape on 10 GB changes ten scattered pages with each commit, far more than the disk can checkpoint. Its p99 was 4.7 ms,
but its longest wait was 2.2 s. Sampling the backlog showed the log standing at its cap for 2 to 3 s at a time. We had called the throttle
smooth without ever overloading it. Its delay reached only 2.3 ms where commits must stop, and room comes back 32 MB at a time.

The delay now grows as x²/(1 − x), where x is the share of the last room that is used, so the room lasts as long as the checkpoint does.
In turn, on 10 GB, beside other work:

| run | | commits/s | p99, ms | longest wait, ms |
|---|---|--:|--:|--:|
| delete-heavy, 20 s | before | 16,762; 14,108; 15,999 | 4.7; 7.6; 4.7 | 3,263; 3,379; 3,265 |
| | after (3ef619e) | 17,901; 15,248; 16,666 | 30; 17; 25 | 59; 65; 76 |
| gateway with `--deferred 8`, 30 s | before | 73,292; 75,174; 76,229 | 13; 12; 10 | 89; 99; 65 |
| | after | 71,859; 78,434; 71,128 | 13; 9.3; 11 | 274; 234; 235 |

The first p99 rose because a closed loop counts a stall only once for each worker. The longer waits with deferred commits are a real
cost: one ticket can sit through several delays. A random load did not change (14.5 and 14.2 MB/s, then 14.7 and 14.9).

**The first form had two bugs,** which the simulator and the torture test both passed and an audit found by reading. Every pass of a commit paid
the delay again, and a call on a hot key took 12.6 s. And a handle that commits once waited 100 ms for a checkpoint that nobody was running.
Since a085a8d a delay pays for the lane's last commit, once. Handles that commit twice and close still pay it, and can leave the backlog
high, since a close gives up its checkpoint.

## A thread, or the committers

Commit ba9cafa has the other side: the committer that holds the checkpoint turn writes the pages that are due, after its own commit is
durable. Three 15 s runs in turn, at 25,000/s on 4 GB, beside other work:

| | p99, ms | p99.9 | longest wait |
|---|--:|--:|--:|
| **a background thread** | 6.2; 2.4; 2.7 | 12; 6.0; 7.1 | 20; 11; 16 |
| committers | 5.9; 3.8; 5.0 | 13; 8.8; 49 | 83; 58; 244 |

The runs were too short to fill the log, which favours the committers. Even so, listing a checkpoint's pages and syncing the main
file land on somebody's next commit. Sharing one checkpoint among many committers would spread the writes but not those two, and was not built.

## Not built

- **Large values written straight over free pages.** That would end the last problem. It needs to know when each page was freed,
  since an older snapshot may still read it, and the free list does not say.
- **A compact store of cold deltas.** By arithmetic 256 MB of them would cut page writes from 0.45 to about 0.17 a commit. It
  needs an index of ten million pages that recovers within a second, and a quarter of an hour to reach its steady state.
