# What a crowd's turn is made of, and its first second

**The problem.** 200 processes at 100,000 commits a second should have a p99 of 3 ms in every run, 48 should make 130,000, and 2,000 on four cores should keep 80% of the rate of 48.

**What was chosen.** A crowd's staging buffers lie in huge pages, a growing cache takes its page faults before the turn, a last leaf is split without copying it, and those who wait for admission sleep longer.
A holder who orders the waiters' commits was built whole, and **lost**.

Unless stated, runs are bursts of 2 to 10 s of the gateway from a new log, at S=1 or 2 on idle 32-core EPYC guests with ext4. Every answer was right. Times are in µs, rates in thousands a second, and p99 in ms.

## The turn

[A trace](trials/turn-trace.patch) marked each commit of 200 saturated processes. The mean turn was 5.4, and with takeovers and handing over it is in effect full.

| a turn of | share of commits | µs for each commit | of those turns, made a page | of their commits, were preempted |
|---|--:|--:|--:|--:|
| under 4 | 51% | 1.5 | 0% | 11% |
| 4 to 10 | 43% | 2.3 | 0% | 12% |
| 10 to 20 | 3.0% | 0.4 | 29% | 21% |
| 20 to 50 | 3.1% | 1.0 | 74% | 19% |
| longer, counted as 60 at most | 0.7% | 0.4 | 54% | 42% |

So a third of the turn goes to one commit in fifteen, and most of those split a leaf. A split takes about 27, because each core runs that code only once in several milliseconds.

## The first second

At 100,000 a second, later seconds had a p99 of 2.0 to 2.5, and the first had 31 to 44. My guess was the log's zeros. But the rate of the first 80 ms followed the turn, which page faults had doubled.
Each committer reads the record before its own, so it faulted once for about every other writer's buffer. Its own cache grew a page at a time too.

| ms from the first commit | 0 | 5 | 10 | 20 | 30 | 40 | 60 | 80 | 120 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| before: the turn | 17 | 12 | 11 | 10 | 8 | 8 | 7 | 7 | 6 |
| the rate | 37 | 4 | 40 | 45 | 60 | 89 | 90 | 103 | 123 |
| after: the turn | 15 | 10 | 7 | 6 | 5 | 5 | 5 | 5 | 5 |
| the rate | 37 | 3 | 61 | 91 | 105 | 110 | 127 | 114 | 98 |

Each is the better of two traces. Untraced, in turn:

| | the first second's p99 | 200 saturated: rate; turn |
|---|---|---|
| before | 39; 38; 41 | 142, 131; 5.3, 5.5 |
| staging in huge pages | 24; and 49 and 98 at 2% of steal | 143, 152; 5.1, 4.9 |
| and spare frames | 20; 24; 27 | no change, in two other pairs |

In a process's first 0.4 s its faults on staging fell from 64 to 4. The price is memory: a small buffer is now charged whole, up to 10 MiB are made ahead, and none is given back, since a hole would split its page.
Smaller buffers in small pages would have needed a second home for the one record in twenty that is long, and were not tried.

**What is left of it** is the first 10 ms. The in-use mark takes 4.4 ms, and then all 200 make their first commit at 15 each. That backlog is gone after 0.12 s.

## Errands

[The trial](trials/errands.patch) lets a waiter hang its rehearsed commit on a board. The turn's holder stays on and orders up to 32 of those, each with a record, a position and a nonce of its own.
It takes the sender's deltas for pages that have not changed, and so reads no cold page. Only rows for a disturbed leaf are put again.

It has what [the first such trial](batched-commits.md) lacked. A receipt is staged behind the record, and whoever indexes the record delivers it. A sender gets its commit back by a fence, and a snapshot that sees a death calls off the dead one's errands.
It passed 600 seeds of the simulator, and has no planted bug or test of its own.

| 200 saturated, three runs | rate | builds while waiting | a commit's own turn | an errand | share that were errands |
|---|---|--:|--:|--:|--:|
| none | 143; 135; 134 | 10 | 5.2 | | |
| any errand | 111; 109; 113 | 1.7 | 6.9 | 5.7 | 78% |
| only rows for the runner's own tables | 111; 113; 114 | 1.8 | 7.7 | 5.0 | 74% |

With 48 processes it made 89 to 92 against 91 to 97. At 100,000 a second p99 was the same.

**My wrong guess** was that a holder who stays would be warm. The waiters' builds look like waste, but they fetch in parallel what a runner must fetch one line after another: the note, the buckets, the sender's answer, and every page of a split.
An errand took 0.6 to check and take, 1.9 for its rows, 0.55 for its nonce and 1.8 to encode and order, and finding it about 0.7 more. By my estimate, fetching ahead could bring that to 3.3, which would gain a crowd 15%.
One record for all of a holder's errands might take 1.5 each. But they would share a position, and a later commit is promised a higher one.

The trial's first version damaged pages. A helper delivered the receipt before it had indexed the record, and the sender then cached a page as checked up to its own commit.

## Two thousand on four cores

No nap is longer than 100 ms, so 2,000 who waited for admission woke 20,000 times a second, each with cold caches. That was an eighth of the processors' time.
Now one who has seen the queue move sleeps up to 400 ms, unless its call can be interrupted. So a program that passes `Options::interrupted` gains less.

| saturated, one run each | rate in seconds 4 and 5 | CPU a commit, whole run | p99 |
|---|---|--:|--:|
| 48 processes | 46; 51 | 69 | 2.7 |
| 2,000, before | 28; 28 | 166 | 554 |
| staging in huge pages | 32; 32 | 144 | 545 |
| and long naps once the queue has moved in this wait | 38; 39 | 122 | 562 |
| **and from the first nap on, spread four times as wide** | **39; 41** | **111** | 520 |
| that, with stints twice as long | 42; 35 | 107 | 831 |
| four times as long | 45; 42 | 99 | 1,409 |
| a window of one for stints | 37; 39 | 107 | 688 |
| a stint's ticket is kept through its first flush | 44; 43 | 98 | 596 |

Longer stints buy their rate with waits of over a second. Keeping the ticket would hold a slow disk to 64 commits a flush. Neither was kept.
The price of the long naps is that, when many waiters die at once, the others may notice 0.3 s later.

## Small changes, and what 0.9.0 added

[These variants](trials/turn-variants.patch) took turns of about 50 ms in three runs of 200 saturated processes. The host took 6% to 13% as steal, so the rates say little.

| alone | the turn | turns that were lost | rate | |
|---|---|---|---|---|
| none | 5.04; 5.17; 5.43 | 0.49% | 118; 74; 89 | |
| **the last leaf is split without copying the rows that stay** | **4.77; 4.94; 5.19** | 0.43% | 117; 74; 94 | kept. A split took 21 to 23, against 26 to 29 |
| a split renews the turn | 5.06; 5.15; 5.46 | 0.41% | 116; 75; 87 | no gain |
| that, and half the patience | 4.90; 4.98; 5.32 | 0.98% | 118; 70; 87 | no gain |
| waiters follow the page of nonces, and the nonce is drawn first | 4.94; 5.12; 5.37 | 0.51% | 122; 69; 91 | too little |
| waiters spin without reading the clock | 5.04; 5.15; 5.49 | 0.46% | 120; 74; 87 | no gain |
| no admission tickets | 5.02; 5.19; 5.47 | 0.46% | 117; 75; 86 | they cost nothing |
| no nonce | 4.28; 4.51; 4.65 | 0.42% | 127; 74; 100 | a bound only |

The split that was kept also asks whether the leaf before has room, as the full one does. That form was not timed.

**So the nonce is why a crowd is slower than with 0.8.0.** It is 0.7 of the turn, or 14%, and up to 12% of the rate. A shared hint for its page would save about 0.1 of that. The rest is in every commit:
drawing it, reading the last item's entry, one more entry, and one more bucket that all write. [A fix needs it](rollbacks.md), so it stays. 0.8.0 itself was not run.

## What stands in the way

- **200 at 100,000 a second is not shown to meet its aim.** The last runs, in turn with 0.9.0, had 3% to 14% of steal. Five of those six could not hold the rate, and the sixth, of 0.9.0, had a p99 of 85.
  A turn of 5 is two thirds full at that rate, and one commit in eighty takes it over, mostly from a holder that has lost its core. On a calm host later seconds had 1.9 to 3.2.
- **48 processes** make 91 to 97. The turn is 40% full, and a commit waits for two flushes of 0.2 ms, so no shorter turn would bring 130.
- **2,000 on four cores** made 25 to 38 in their last second on that disturbed host, against 15 to 21 with 0.9.0, in three pairs. Other changes lie between the two. They reach 80% of the rate of 48 only after three seconds, and 70% over a run of five.
