# The baseline

The tag `baseline` is c097384, the first commit that ran the gateway on 40 GB, durably and with every answer
right. Its one such run lasted 70 s at 25,000/s offered, on a development machine with a load average above 20.
It committed only 14,610/s, with p99 28.7 s, 21 log resets, 166 µs of CPU and 6,052 device bytes a commit, and
reopened in 96 ms.

[performance-history.md](performance-history.md) compares it with 0.1.0.

## The last of format 1

**1c17173 is the last of format 1**: the commit at which its known faults were fixed. There all 53 reproductions of them were right, and 36,271 fresh
simulator seeds and 711,406 tortured commits broke no promise. It already holds the first, unused code of format 2. **2ea2a05** is the same without that
code, and without two fixes to side files that no benchmark reaches. It may be slightly faster, so it is the fairer rival for timing.

40 GB at 25,000/s with faults, 70 s each, in turn on one file, with 2ea2a05 always first. Every answer was right, and the rate held. The runs are too short to be
sustained: the backlog was still rising towards its level, and no report finished.

| | 2ea2a05 | 1c17173 |
|---|--:|--:|
| p99, ms | 3.31; 4.13; 4.16 | 4.85; 4.39; 4.92 |
| CPU a commit, µs | 152; 160; 161 | 158; 163; 161 |

We did not find which of the commits between them, if any, raised p99.

Under an imitated slow disk, builds from before 8f22775 need `--sync-ms 1`, since their benchmark went around it ([measuring.md](measuring.md)).

## Against 4403a91

`tools/bench/series.sh DIR baseline`, on a 32-core AMD EPYC virtual machine, ext4 without a journal: 10 GB, 15 s
runs, in turn with 10 s runs of the ceiling. The three rounds are in order. The columns differ by every change between the two commits, and none was measured alone.

| | baseline | 4403a91 | the ceiling |
|---|--:|--:|--:|
| saturated: commits/s | 44,930; 38,432; 39,731 | 47,109; 33,760; 33,287 | 23,002; 28,173; 35,203 |
| p99, ms | 2.4; 7.0; 5.7 | 2.1; 10.6; 10.2 | 15.9; 10.2; 10.2 |
| CPU a commit, µs | 170; 185; 191 | 132; 132; 129 | 88; 78; 77 |
| device bytes a commit | 3,257; 3,467; 3,526 | 3,036; 3,149; 3,225 | |
| at 25,000/s: p99, ms | 2,382; 1,644; 2,013 | 1,049; 357; 2,416 | over 1,000 in each |
| CPU a commit, µs | 176; 163; 181 | 138; 137; 147 | 97; 108; 107 |
| device bytes a commit | 3,460; 3,587; 3,600 | 3,286; 3,396; 3,304 | |

CPU fell by 20 to 30%, and device bytes by 5 to 9%. **The rate did not improve**: its median fell by 15%, and the
ranges overlap. The order was always baseline, 4403a91, ceiling, on a disk that seems to slow under sustained
writes, and that may count against the later ones. Minutes afterwards, 4403a91 did 50,111/s for 25 s with p99
2.1 ms. A better comparison would rotate the order.

## A wrong guess: longer checkpoints

The busy machine does not explain the 40 GB figure: a quiet one gave 97a1458 only 17,104/s. Supposing that
the disk's random writes were the limit, we raised `checkpoint_bytes` from 48 to 160 MiB, so that more changes
would share a page write. In one 25 s run on 10 GB, just before the 50,111/s above, device bytes fell only from
3,295 to 3,020 a commit, and the rate was 44,204/s. Zipf's tail seldom touches a page twice. The default stayed.

## Stretching the interval only when flushes are slow

At 40 GB we tried the same idea in adaptive form: the interval grows with the mean flush time, up to a third of the log's
cap. In five-minute runs at 25,000/s offered, pages written fell from about 0.56 to 0.475 a commit, and device bytes from
3,428 to 3,101. The rate was 23,737/s against 16,746/s, but those were different machines, so only the counts can be
credited to the change. It was kept. It is not enough: every cold row still costs one random page write, about 11,000 a
second, and the probe already queues for over half a second at 8,750. What is left to try is smaller log records, so that
one interval holds more commits, and carrying cold pages' deltas forward rather than writing each page.
