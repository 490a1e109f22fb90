# The turn's budget, the feed's cost, and bystanders

**The problem.** The aims were 130,000 commits a second with 48 processes, 250,000 with 200, 500,000 in a pipeline, and at most 15% off for the feed. [None was met](several-in-one-turn.md#what-is-left), and the turn was the suspect.

## The budget

Timers around each stage, on an idle 32-core guest at S=4, before the changes below. Each column is one burst of 4 to 6 s, in µs a commit. The twenty timers in the turn add about 0.5 µs, or 0.1 in a pipeline. Stages of over about 50 µs are left out.

| | 48 processes | 200 | 48, fed | pipeline |
|---|--:|--:|--:|--:|
| thousands of commits a second | 88 | 88, at 17% steal | 51 | 268 |
| reading the head, and beginning the draft | 0.3 | 0.4 | 0.4 | 0.1 |
| catching up on pages | 0.9 | 1.2 | 2.3 | 0.3 |
| validating or running bodies again, and editing | 0.6 | 0.8 | 0.6 | 1.3 |
| reshaping leaves | 0.3 | 0.4 | 0.3 | 0.5 |
| the feed's events, and its row | | | 1.5 | |
| finding room, encoding and staging | 1.4 | 2.1 | 3.1 | 0.8 |
| the swap, the index and the release | 0.8 | 1.1 | 1.0 | 0.1 |
| **the turn** | **4.3** | **5.9** | **9.1** | **3.2** |
| how full it is | 38% | 52% | 46% | 85% |
| the rest of the work, with spinning for the turn | 52 | 97 | 97 | 27 |
| waiting for the flush | 469 | 2,124 | 803 | |

So only the pipeline is limited by the turn. The others spend nine tenths of a call waiting for the flush, and with no turn at all they would gain a few percent.
That is why I did not build a holder who orders the waiters' commits. It is still the only known way to 250,000, where the turn must take under 4 µs, and [batched-commits.md](batched-commits.md) lists what would make it safe.

The feed doubles the turn, but most of its cost is in the flush, which has twice the bytes to write.

## Each change alone

By `perf` on a busy machine, in µs a commit inside the turn, unless stated. Its speed drifts, so the pipeline's are given beside the whole build.

| change | without | with | |
|---|--:|--:|---|
| keep a commit's events from one build to the next | 0.22, and 0.49 by the timers | not made again | kept |
| deltas skip equal stretches of 512 bytes by `memcmp`: ns a page, in a small program | 140 | 84 | kept |
| reshaping compares short keys in a loop | 0.49 of 1.38 | 0.50 of 1.50 | kept, though near the noise |
| a late run of keys leaves as much room as it is long | 0.31 of 0.85; 0.37 of 1.11 | 0.29 of 0.89; 0.33 of 1.03 | no gain |
| near the right edge, two inserts in a row count as a series | the same | 0.19 of 0.77; 0.24 of 0.96 | left out |
| near the right edge, always cut at the new key | the same | 0.12 of 0.62; 0.16 of 0.68 | left out |

The last two take 5% to 20% off a pipeline's turn, which is not enough for 500,000. They give up packing, which [cost 11% to 36% more pages](turn.md#the-turn) for single commits. I did not measure the fill again.

On the idle guest, commit 5fae989c then made 82,000 to 94,500 commits a second with 48 processes, and 117,000 with 200, in single bursts at S=4. The feed took 22% off with a consumer, and 21% with none.
A pipeline made 375,000 for 55 s at S=2. These were not run in turn with an older commit.

## Bystanders

Beside a transaction of 100 MB, the billing workers' p99 rose from 1.1 to 14.9 ms, though no sync took over 2. The log was still growing, and the chunks used its zeros faster than the thread wrote them.
Now a chunk that has company first writes zeros until three quarters of a segment lie ahead. In one run each on a busy machine, commits waited for zeros 311 times without that, while the log grew by 420 MB, and 11 times with it, in 210 MB.

The bystanders' p99 in ms, before and during each, at 25,000 commits a second and S=4 on idle guests. Each column is one run, on a growing log, and other changes lie between the two.

| | without that change | with it |
|---|--:|--:|
| a transaction of 100 MB | 1.1; 14.9 | 1.1; 4.3 |
| one of 10,000 keys | 1.4; 2.3 | 1.3; 8.7, just after the backup |
| a backup | | 1.5; 3.6 |
| the first 5 s of a compaction | | 1.6; 1.4 |

So only compaction stays within twice. The 100 MB transaction took 0.91 s against 0.59, and those who conflict with it wait that long. I did not find why the one of 10,000 keys did worse, and suspected its chunks' zeros.
Played alone and in turn with 0.4.0, [it was no worse](performance-history.md#saturated-crowded-and-on-a-cloud-volume-in-050): 2.1 to 2.6 ms against 2.2 to 2.6.

## The interfaces

Processor time in µs on tmpfs, on a busy machine: the best of four spells of 0.2 s. Keys are like URLs, and drawn evenly. Each cell is for a call in a transaction of its own, and then for one of a hundred.

| | 1,000 rows of 16 bytes | a million | 100,000 of 1,500 bytes | 2,000 of 100 KB |
|---|--:|--:|--:|--:|
| **get**, LMDB | 0.28; 0.20 | 1.4; 1.4 | 1.3; 1.3 | 7.9; 7.0 |
| C++ | 0.29; 0.17 | 1.0; 0.8 | 2.2; 1.5 | 13; 12 |
| C | 0.37; 0.18 | 1.3; 1.0 | 1.7; 1.5 | 14; 14 |
| the drop-in | 1.0; 0.30 | 1.6; 0.9 | 3.3; 1.7 | 15; 26 |
| Node | 1.9; 2.1 | | 7.0; 5.8 | 27; 24 |
| **put**, LMDB | 4.2; 0.5 | 14; 4.6 | 13; 5.0 | 23; 24 |
| C++ | 25; 0.8 | 42; 2.6 | 36; 11 | 550; 610 |
| C | 24; 0.6 | 36; 3.4 | 34; 12 | 550; 590 |
| the drop-in | 29; 1.2 | 45; 3.4 | 44; 12 | 600; 630 |
| Node | 180; 3.4 | | 130; 16 | 560; 570 |

By `tools/bench/python/calls.py`, with its own rows, Python's gets took 0.70 and 0.29 µs for 16 bytes, and 12 and 11 for 100 KB. Its commits took 29 and 560.

The widest gap is a put of 100 KB, which is logged twice in a log that is being zeroed, and then stored. Once the log had stopped growing it took 156 µs. That is not cured.
The drop-in's read transaction has a flat profile. Remembering tables by name took the catalogue's search out of it, but the time stayed within the noise, at 0.9 to 1.0 µs against 1.0.
