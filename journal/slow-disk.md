# Checkpoints on a slow disk

**The problem.** On a disk of 3,000 requests a second, a batch of 128 pages takes 43 ms, and a cap may hold any request for 100 ms.
Waiters allowed a silent checkpointer 20 ms. So it lost its turn while it waited, and its successor began again from the last sync,
queued the same pages and lost the turn too. Started with an empty log, the gateway fell from 24,000 commits/s to 419 in 90 s, with 771
takeovers and not one checkpoint finished.

**The choice.** A waiter whose patience has run out queues behind the holder before it takes over: it waits for the main file's writes,
and then syncs that file. A holder that was waiting for the disk has shown progress by then. One that is displaced all the same syncs
what it wrote, so that its successor skips it. There is no new shared state, and nothing is tuned to a disk's speed.
A stopped holder costs 2 ms and one sync more than before.

## Figures

`wharf-bench gateway --gb 5`, 48 processes, saturated, on an 8-core virtual machine with ext4. Each row is one run, and counts the
seconds in which the backlog was over 430 MB. *Cloud* is a control group with 3,000 write requests a second and syncs of at least 1 ms.
*Capped* is the machine's own disk, held by its host to 3,000 reads and writes. Before is 7a19a60, and after has b0f1398.

| disk | | seconds | commits/s | worst second | longest wait, ms | checkpoint takeovers | pages in finished checkpoints |
|---|---|--:|--:|--:|--:|--:|--:|
| cloud | before | 75 | 1,014 | 127 | 801 | 797 | 31,636 |
| | after | 34 | 2,954 | 965 | 204 | 0 | |
| capped | before | 75 | 730 | 138 | 1,195 | 765 | 35,466 |
| | after | 75 | 3,404 | 789 | 315 | 0 | 185,310 |
| cloud, at 500 requests | before | 45 | 160 | | 1,900 | 529 | 0 |
| | after, with the last flush variant below | 45 | 277 | | 1,000 | 0 | 0 |

The checkpoint now gets most of the disk's requests, and a commit changes nearly one page, so about 3,000 commits/s is this
design's limit there. p99 stays near 100 ms. At 500 requests one slice outlasts the run, and commits were down to 93 a second at its end.
No run, before or after, had a second without a commit.

With no cap and with faults, three alternating 12 s runs gave 30,000, 26,400 and 31,700 commits/s before, and 28,200, 43,700 and 32,000 after.
Their longest waits were 14 to 20 ms on both sides. The machine's speed wandered, so they show no more than that nothing broke.

## What was tried

The simulator's `slow-disk` focus counts the page writes that repeat one of the same checkpoint.

| | repeats in the simulator | on the cloud disk |
|---|---|---|
| only hand on the work when displaced | 3 to 68% | |
| and learn the patience: twice the longest recent silence of a holder | 0 to 56% | 2,408 commits/s, 1 takeover |
| or wait for the holder's writes | up to 26% | 3,057 commits/s, none |
| **or wait for its writes, then sync** | median 0, at most 4% in 1,000 seeds | 2,954 commits/s, none |

- **Learning** needs a takeover or two to learn from, and a paused holder teaches it too. That is the back-off of
  [takeover-timing.md](takeover-timing.md) again. Our form also discounted silence during a sync, which probably explains its repeats.
- **Waiting for the writes alone** misses a holder whose sync is queued behind the log's. Syncing alone would cost the disk a flush from
  every waiter for every batch, so it comes second.
- **A second thread that renews the turn** during calls on the disk was not built. It would fail at the limit on threads.

## Starving at a full log

One run in 400 of the `slow-disk` focus timed out, though sweeps ended every 150 ms. We first blamed the requests that sheets and pasts add, and then
thought that a commit waited twice. A trace showed a lottery: each sweep's gain was used up within 3 ms, and a committer that was at the disk just then,
often to make a piece for everyone, missed it again and again. The throttle should have kept the log from filling, and had two gaps. It assumed that
a sweep holds at most half the cap, which stops being true once the log has been full. And it did not count commits that were ordered but not durable.

The hardest plans: six processes of up to three threads, 2 ms a request, no faults. Waits of one commit or chunk for its place, in 30 runs:

| | over 300 ms | over 400 ms | longest, ms |
|---|--:|--:|--:|
| before | 338 | 59 | over 700 |
| the ramp fits what the sweep leaves of the cap | 378 | 70 | over 900 |
| commits count as soon as they are ordered | 17 | 3 | under 500 |
| **both** | 0 | 0 | under 300 |

With both, 170 more runs had 20 waits over 300 ms and none over 400, and 73,000 runs of the focus had no timeout. We did not build a queue of waiters, or room
kept for those who have waited: a queue needs a rule for a paused head, and kept room shortens a small log. So admission at a full log is still not fair. It is only seldom reached.

Our first form counted unflushed commits in the throttle alone. A large transaction, which flushes nothing, was then delayed with no sweep due.

## Flushes

Flushers are displaced in the same way, 186 times a second on the capped disk. But each successor finishes and publishes, and also
writes the records that came since. So this costs requests and stops nothing. We tried two cures there, and kept neither.

| | takeovers a second | commits/s | checkpointed pages/s | longest wait, ms |
|---|--:|--:|--:|--:|
| **as it is** | 186 | 3,404 | 2,470 | 315 |
| a successor asks for 8 times the patience | 30 | 3,347 | 2,970 | 104 |
| wait for the log's writes first | 12 | 3,934 | 2,420 | 756 |

The last run began with the log half full, so only its commits/s compare well.

- The first makes each successor that is really stopped cost 8 times as much, on every disk. A test forbids that, for the reason in
  [takeover-timing.md](takeover-timing.md). It could be tied to evidence, such as a displaced flusher that reports a slow sync.
- The second looked like the same cure as the checkpoint's, and was briefly in (9160612). Side by side on the cloud disk it gave 1,844
  commits/s against 1,717, but a longest sync of 1,073 ms against 99. We did not find out why.

## A holder that waits for zeros

**Found by** the simulator, on a slow disk with no faults: takeovers wasted 32 of 60 writes.

**Cause.** A piece's root needed a new segment, which another process was still filling with zeros. The holder showed no progress during that wait, and was displaced with its piece all but done.

**Fix.** It renews its turn on each look at the zeros (`Deadline::keep_turn`). The same seed then had no takeover. In 300 other runs of `slow-disk` there were 147 for 152, so this is a rare cause. It has no test but that focus's own check.
