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
| a first copy of 40 GB | 133 MB/s; p99 at most doubled | see below | |

| history | target | figure | the budget of a miss |
|---|---|---|---|
| [the feed's delay](feed.md#where-the-events-go) | 5 ms | 1.7 to 3.6 | |
| its cost | 15% | **22%** | A commit edits three pages for two. Copying, checksums and reading the log take 5.5 µs more |
| [the archive's lag](archive.md#figures) | 2 s | 1.1 | |
| the writers' p99 beside it | 1.2 times | **1.5** in its first half minute | not measured |
| a base's restore | half the disk's speed | **0.3 to 0.4** | see below |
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

The price is paid by whatever shares the standby's disk. That machine was too busy to show it.

## Restoring a base

The calling thread makes 33,600 writes for each GB, each with two more system calls, and another thread sends them to the disk one by one. [Small pieces](stalls.md) keep the restored database's checkpoints short.
Not blanking the pages that are about to be filled, in the same commit, saved nothing that showed: 0.44 to 0.51 s of user time for 0.74 GB, against 0.44 to 0.49.
