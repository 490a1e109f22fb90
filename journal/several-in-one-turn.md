# Several transactions in one turn, and what is left of a commit's cost

**The problem.** Deferred commits stopped near 250,000 a second, because the turn was full. The aims were 500,000 for a pipeline, 130,000 with 48 waiting processes,
250,000 with 200, and 100 µs of CPU a commit at 25,000 a second. None was reached: a pipeline makes about 450,000, and passes 500,000 only in single seconds. [What is left](#what-is-left) has the budget.

Unless stated, figures are from the gateway on an idle 32-core guest, with every answer checked. Each is one run of 4 to 6 s, so all are bursts. Rates are those of the last
two seconds, since the first ones wait for a new log's zeros. Hosts differed by up to 20% between sets, so compare only within a table. *Turn* is a timer from taking the turn to
being ordered, for each transaction, over the whole run. It includes holders that had lost their processor and been displaced.

## The design

| option | why, or why not |
|---|---|
| A record for each transaction, under one turn | By the profile, 2.6 µs each: every record copies, compares and checksums the hot leaf again. Not built |
| One snapshot and one merged write set, all run again after a conflict | With Zipf keys, two batches of 16 share a container 65% of the time, and an account nearly always. Not built |
| Independent transactions, whose losers join the next batch | The hottest key needs 20,000 writes a second, and each would wait for a whole round. Not built |
| **Bodies run inside the build, on the draft, and one record** | A hot key costs one rerun of one body, in the turn. The turn is only a hint, so a slow body there is displaced like any stalled holder |

A record's number jumps by its count of commits. Recovery never asked numbers to be consecutive, so this needs no feature flag. Two places took the number before a record for its own less one, and were mended.
A process still works only for itself, unlike in [batched-commits.md](batched-commits.md).

At S=4, in thousands a second:

| | rate | turn, µs | CPU, µs |
|---|--:|--:|--:|
| 15 writers, each commit deferred by itself | 234; 255 | 3.7 | 68 |
| 15 writers, batches of 8 | 391; 408 | 2.6 | 44 |
| batches of 32: 11 writers | 471; 532 | 2.3 | 30 |
| 15 | 399; 381 | 2.9 | 45 |
| 23 | 395; 418 | 2.9 | 57 |
| 47 | 364; 375 | 3.2 | 59 |

The best of those was a lucky run. Three more of 8 s, in turn, gave 453, 435 and 457 with 11 writers from the fourth second on, and 406, 385 and 410 over the whole run. With 47 writers they gave
338, 310 and 263, and 300, 285 and 252.

We had expected larger batches to go on gaining. They do not, probably because more members then read a leaf that an earlier one has edited, and those run again in every build.
A lone Python writer on tmpfs used 4 to 6 µs of CPU a commit, against 6 to 11 with `update_deferred`.

## Each change alone

| change | without | with | |
|---|---|---|---|
| Stamp a kept page again by the CRC's linearity: turn in µs with 200 processes, twice; with 48; in batches of 16 | 5.5, 5.9; 4.4; 3.4 | 4.9, 5.2; 3.6; 2.9 | kept |
| Six batches awake in the queue, not three: thousands a second, 47 writers, S=1 | 191; 198 | 280; 356 | kept. With three the turn stood idle half the time, while the next one woke. Four gave 263, against 375 |
| A lobby, in which only the first two or three waiters keep up (9e8b6b8b): 200 processes | 151; 149 | 141; 133, and 148; 155 | lost |
| the same, with 23 writers that defer | 257; 254 | 232; 231 | |
| One descent for a batch's rows that go in one leaf (882e085a): 15 writers; 47 | 417, 422; 363, 355 | 399, 381; 364, 375 | no gain, and taken out |
| Renew the turn only every 25 µs (016f5ea9): 11 writers, three runs of 8 s | 406; 385; 410 | 401; 410; 370 | no gain, and taken out |
| Cut a leaf where a series stands after 2 adjacent inserts, not 16 | 298; 296 | 293; 298 | no gain |
| 32 MB of hot pages, and 128, in place of 2: 200 processes | 131; 159 | 130; 152, and 119; 127 | lost. The first rehearsal grew from 20 to 30 µs |

**Our main wrong guess** was the lobby. With 200 processes each commit is built eight or nine times, and we took those rehearsals to be what stretches the turn from 1.5 µs to 5.
The lobby cut them to four, and the turn stayed at 5.2 to 5.4. So it is long because its holder has just woken, and must fetch what the last holder wrote. With no rehearsals while waiting it took 7.

## System calls

A commit that shares a flush makes no call to check anything, and a test counts that. No check was taken off here: format 3 had already moved them to the flush.
By sampling, at 25,000 a second a commit made about 6.4 reads of pages and log entries, 1.7 futex calls, and 8 yields while it waited. A lone commit makes 23 calls with its flush.

Alone on tmpfs, a get and a put took 25 µs of CPU through C, 26 to 29 through Python and 33 to 37 through the drop-in, on a busy machine. The drop-in's real gap was that its writers
[shared no flushes](lmdb-write-transactions.md#sharing-flushes-after-all).

## What is left

| at S=4 | measured | aim | where it goes |
|---|--:|--:|---|
| CPU at 25,000/s, µs | 168 | 100 | By `perf` on a busy machine, of 207: waiting for the flush 101, the flusher and the zeroing 31, reading pages 31, and building and ordering 21 |
| a pipeline, thousands/s | 435 to 457 | 500 | The turn is full, at 2.2 µs. With 47 writers a quarter of it reshapes leaves for late keys, and a fifth each runs bodies again and encodes |
| 48 processes, thousands/s | 72 to 79 | 130 | The turn is a third full. A call takes 620 µs, of which 30 pass from its first build until it is ordered |
| 200 processes | 118 to 164 | 250 | The turn takes 5.2 µs, and so allows 190. Waiting for it costs 37 µs of CPU a commit |

So the CPU and the rate with 48 rest on the flush cycle. The rate with 200 also needs a turn of under 3.5 µs, and its profile is flat. With 12 writers that defer, before pages were stamped by linearity, a third is encoding, and a seventh each is catching up on the hot leaf, the swap, and reshaping.
The one design that we know to be shorter keeps the hot leaves on one core, which means that one process commits for the others.
