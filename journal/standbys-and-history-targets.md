# The targets of standbys and of history

Most figures are bursts on 0.1 to 2 GB, with all hosts on one guest. Each link has the method.

| standbys | target | figure | the budget of a miss |
|---|---|---|---|
| [p99 at 25,000/s](quorum-latency.md#figures) | 2.5 ms | **4.3 to 5.0** on one shared disk; 2.2 on modelled disks, once the logs had grown | [460 of a commit's 800 µs](quorum-latency.md#the-budget) are flushes, and the rest of the p99 is each writer's own queue |
| with relays among the victims | 10 ms | 2.2, but with no kill of the primary's relay. [At five times the rate of faults](spare-relay.md#the-spare), 40 | That kill costs an election |
| saturated | 50,000/s; 5 times PostgreSQL | **44,000; 4.2 times.** On modelled disks, 62,000 to 67,000 | Three logs on one disk double each flush |
| a failover; its queue; a switch | 0.7; 3; 0.1 s | 0.54; [2.4](standbys-relay.md); 0.06 | |
| [with etcd's leader](spare-relay.md#a-frozen-member-of-etcd) | 2.5 s | 1.0 to 2.2, and once in eight **2.84** | etcd's own election takes 1 to 2 s. That one run was not traced |
| a standby's lag | 5 ms | 0.9 to 2.3 | |
| [back after ten minutes](quorum-on-real-machines.md) | 120 s | **135,** scaled from one run | It replays 135,000 commits a second, of which 25,000 are new |
| a first copy of 40 GB | 133 MB/s; p99 at most doubled | 187 MB/s and 1.9 times, scaled from 1.2 GB. See below | |

| history | target | figure | the budget of a miss |
|---|---|---|---|
| [the feed's delay](feed.md#where-the-events-go) | 5 ms | 1.7 to 3.6 | |
| its cost | 15% | **22%** | A commit edits three pages for two. Copying, checksums and reading the log take 5.5 µs more |
| [the archive's lag](archive.md#figures) | 2 s | 1.1 | |
| the writers' p99 beside it | 1.2 times | **1.5** in its first ten seconds; 1.07 to 1.19 afterwards | see below |
| a base's restore | half the disk's speed | **0.25 to 0.4** | see below |
| the log's restore | 250,000/s | 1,000,000 | |
| [an increment](increments.md#figures) of one row | 0.2 s in 10 GB | 0.02 to 0.05 s in 4.1 GB | |
| what a minute's increment reads | 3 times what it stores | 1.2, with as large a share of the pages changed as at 40 GB | |

## First copies

Their 80 MB/s was the pace of a writer that *gives way*: 64 KiB, and then a sleep of 450 µs, whenever anything else writes to its disk. A copy already has a pace, `--copy-rate`, so it no longer gives way.
Two copies of 0.76 GB ran at once beside 5,000 commits a second, on a machine at a load of 80 to 100. There was one run of each, at commit 854af0da, and the times include catching up.

| | seconds | MB/s each |
|---|--:|--:|
| onto the primary's disk, giving way | 15.2 | 50 |
| not giving way | 6.9 | 111 |
| into memory, standing for disks of their own | 5.8 | 132 |

That machine was too busy to show the price. So the same commit ran on an idle 32-core guest, with 1.1 GB and 25,000 commits a second, again once each. The p99 of the second before was 1.0 to 1.8 ms.

| | seconds | MB/s each | the writers' p99 in each second, ms |
|---|--:|--:|--:|
| onto the primary's disk, giving way | 13.9 | 77 | 2.4 to 16 |
| not giving way | 6.2 | 183 | 3.2 to 6.0 |
| into memory | 6.2 | 187 | 1.3 to 2.0 |

Giving way did not even spare the writers. Our guess is that the standbys then had more to catch up on.

## The patrol, and the quorum again

In one run on that guest, the standbys' background check took turns of 2 s at three paces. The median second's p99 was 4.69 ms with none, 4.69 at its own 2 MB/s and 3.93 at 50 MB/s, so its cost is lost in the noise.
The whole run's p99 was 5.0 ms. Saturated, each second had 37,000 to 42,000 commits on the shared disk, and 59,000 to 65,000 with the standbys' folders in memory.

## The writers beside an archiver

This is one run on that guest, at 25,000 commits a second with faults. The archive was in memory, standing for another disk, and the archiver began in second 12.

| seconds | | the median second's p99, ms | the log, MB |
|---|---|--:|--:|
| 4 to 12 | no archiver | 1.00 | |
| 15 to 22 | | 1.50 | 537 |
| 23 to 30 | | 1.19 | 965 |
| 31 to 38 | | 1.14 | 1,149 |
| 39 to 46 | | 1.07 | 1,183 |
| three turns each | paused | 0.99; 1.08; 1.16 | |
| | running, and catching up | 1.11; 1.27; 1.22 | |

So the archiver itself costs 5% to 18%. The rest goes away as the log that is kept for it stops growing, and with that the writing of its zeros.

## Restoring a base

The calling thread makes 33,600 writes for each GB, each with two more system calls, and another thread sends them to the disk one by one. [Small pieces](stalls.md) keep the restored database's checkpoints short.
Not blanking the pages that are about to be filled, in the same commit, saved nothing that showed: 0.44 to 0.51 s of user time for 0.74 GB, against 0.44 to 0.49.

On the idle guest, the variants of that commit restored 1 GB from a cold folder, three times each in turn.

| | MB/s |
|---|---|
| `dd` with a sync; the same with direct writes | 556, 2,311, 2,415; 2,631, 2,889, 1,857 |
| **as built** | 614, 545, 591 |
| no blanking | 561, 592, 589 |
| the file allocated first | 657, 656, 626 |
| never looking for other writers | 624, 613, 558 |
| bursts four times as long | 616, 618, 623 |
| waiting only for what lies 8 MiB back | 258, 611, 434 |
| one call to send a whole burst, so that its pieces merge | 987, 892, 875 |
| no blanking, allocated first, and pieces of 256 KiB | 1,107, 1,159, 1,107 |

So the small pieces cost half of a restore's time, and even without them it falls just short of half the disk's speed. They stay, since large ones [made the restored database's commits stall](stalls.md).
