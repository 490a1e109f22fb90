# Where the time goes on three hosts

## The question

[Writers on every host](any-host-speed.md) have only been timed as processes on one machine, in memory, with a delay line and no faults. There the hosts share processors, one kernel and one disk, and no host can lose power alone.
So only separate machines can answer these:

1. With a disk and processors for each of three hosts, what are the p99 at 25,000 commits/s and the saturated rate, with faults, and where does the time go? That needs three machines of 8 cores.
2. Do receipts stay right when the primary's host loses power at peak? What do a slow disk on one voter, lost packets and one hot key do?
3. Five hosts that write and twelve that follow made 13,100/s on one machine, which was short of processors. Was that the machine or the primary's relay? That needs 14 more, for some minutes.

Further machines take [the runs](half-an-hour-of-everything.md) that need a disk and cores to themselves for longer than any shared machine could give: half an hour of 1,000 processes, and minutes of overload on 4 cores.

## The machines

They were AMD EPYC guests with 8 cores, 32 GiB and 24 GB of free disk, so **S = 15 is the largest size that fitted,** with `--keep-log 512MB`. An idle sync took 0.11 to 0.21 ms.
Their network was a tunnel in user space, whose idle round trip was 1.6 to 2.7 ms, so **neither 1 ms nor 0.2 ms could be set.** Their own hosts were short of processors, and took up to half of each guest's time. A bare echo then took 4 to 10 ms,
and that changed from minute to minute. **So these machines cannot judge the targets for speed.** They did show two stops.
Every answer of Wharf's was right, and each writing host checked its own copy. Unless stated, a figure is from one run, with the faults. All the machines together were held for 48 core-hours.

## The first table

This is commit 31f3ec33 at S = 15, with 48 processes and the faults on each host, saturated for 70 s. A commit needs one round trip and one sync, and each host has 47 in flight. The limit counts only those, with the echo's median during the run.

| | the primary | standby b | standby c | all |
|---|--:|--:|--:|--:|
| bare round trip during the run, p50 and p99, ms | 7.2; 29 | 10.1; 32 | 6.8; 32 | |
| the limit, commits/s | 6,350 | 4,560 | 6,710 | 17,600 |
| **commits/s** | 3,010 | 1,530 | 2,150 | **6,690** |
| **p50 and p99, ms** | 12.6; 60 | 26.7; 88 | 17.3; 77 | |
| of 8 cores: the workers and the kernel | 1.2 | 0.9 | 1.2 | |
| the relay; the tunnel | 0.9; 0.4 | 0.4; 0.3 | 0.6; 0.3 | |
| **taken by the guest's host** | **3.1** | **3.5** | **1.8** | |
| idle | 2.5 | 2.9 | 4.2 | |
| the disk was busy | 49% | 47% | 35% | |

**25,000/s did not hold:** 7,000 were committed each second, and the p99 was 21 to 33 s. At 6,000/s the p99 was 0.24, 1.5 and 7.7 s. With the idle trip of 2 ms the limit would be 64,000/s, and [the model](writing-from-any-host.md), which has conflicts, gives 47,600.

`scripts/trace-commits` followed each call for 5 s of another saturated run, in which the trips were 4.2 ms to c and 9.0 to b. These are means in ms, of the middle half of all calls and of the slowest 1%.

| a call was | on the primary | slowest | on b | slowest | on c | slowest |
|---|--:|--:|--:|--:|--:|--:|
| waiting in line for a hot key, or in attempts that lost | 0.2 | **35.8** | 1.0 | **45.1** | 0.4 | **34.8** |
| computing: the body and the applier | with that | | 1.2 | 0.8 | 1.2 | 4.9 |
| being sent, with the relays' loops | 2.6 | 3.1 | 12.2 | 22.3 | 5.1 | 10.4 |
| on a standby's disk | 1.1 | 1.1 | 4.7 | 8.9 | 1.0 | 1.1 |
| waiting for the other host's word of its sync | 3.8 | 8.5 | 3.1 | 4.1 | 2.0 | 5.2 |
| waiting to be woken | 0.8 | 5.4 | 2.1 | 7.2 | 0.6 | 4.7 |
| **in all** | **8.4** | **53.8** | **24.4** | **88.6** | **10.3** | **61.1** |

The typical call is mostly on the network: half of it on a standby, and on the primary up to three quarters, since that word includes the way back. **The slowest were slowest because they waited for other hosts' turns at a hot key,** and each turn takes a round trip. Host b was last because its machine was slower.

## Pushed until it broke

These are saturated, on 1 to 15 GB. Rows are minutes apart, and the trip drifted between them.

| | commits/s in all | p99 on each host, ms | what happened |
|---|--:|--:|---|
| 200 processes on each host | 14,100 | 200 to 220 | The best of all such runs made 30,400, in a minute when two hosts had a trip of 1.6 ms |
| 600 on each | 8,700 | 2,300 to 2,900 | One call gave `busy`. **Its dead workers then kept a key from two hosts for 25 s of the next run** |
| one key, with 47 writers on each | 2,360 | 170 to 200 | |
| one key, with 199 on each | 1,110 | 4,000 to 14,000 | **The primary's writers made 8 commits in 14 s,** and 252 calls gave `busy` |
| one standby's disk at 100 requests a second | | | The other hosts did not slow down. Its own writers made 100 to 640 a second |
| the primary's disk at that rate | 1,000 to 1,400 | | It stayed the primary, and calls took up to 0.85 s |
| 1%, 5% and 20% of packets lost | 5,900; 5,400; 1,600 | | It had been 9,100. At 20% links closed and a new term began, and calls took up to 3.6 s |
| SQL with `many` | 7,100 | 120 to 170 | |
| **that, with 200 processes on each** | **1,100** | 3,500 to 5,400 | No call failed. The primary's workers used 10 ms of processor time for each commit. One machine shows it too, and the cause was not traced |
| five voters that write, and twelve followers | 11,700 | 70 to 93 | 25,000/s did not hold. The primary sent 125 MB/s, and its relay's loop took 0.6 of a core |
| the same five with no follower | 16,600 | 50 to 61 | |

So on its own machine the primary's loop was not yet the limit for 17 hosts. The followers' lag had a p99 of 17 ms, by samples of `wharf cluster status`, which is right to about 10 ms.
Their rows were not compared: their dumps were hashed with a line that differs from host to host, and the machines were gone before that was seen. The five voters' rows were the same.

| power was cut, at saturation | longest call on another host | |
|---|--:|---|
| on the primary's host, with its member of etcd | 1.48 s | No call failed there. The old primary undid 5 commits, and had all 31,862 that it had acknowledged |
| the same, just after it had been cut off in silence | 0.87 s | The same, with 64 and 81,502 |
| on all three at once, with 200 processes on each | | They were whole 4 s after their restart, with all 84,040 |

The target of 0.7 s is **missed** in both.

**PostgreSQL 15 with a quorum,** with the same clients on 1 GB and trips of about 4 ms, made 3,040 commits/s with a p99 of 0.8 s. Wharf made 13,000 two minutes later, with 26 to 36 ms. At 1,500/s their p99 were 27 to 71 ms and 16 to 38.
In that saturated run the check of PostgreSQL's reports failed on two hosts. The likely cause is the checker's: it takes a worker's commits to be in order, but the server goes on with a killed worker's call. With no faults it made 2,630, and two hosts' checks passed. The third's could not start, since two hosts replaced the stored functions at once.

## The two stops

Each loser had a claim of its own at the primary. That was made for 47 writers on a host, and had three faults in a crowd.

| fault | cure |
|---|---|
| A claim doubled with each loss, up to a minute. It is the applier that holds it, so a worker's death did not end it | Only a claim that has run out earns a longer one |
| There are 64 seats. With 600 writers on one machine, three claims in five found none | Up to 32 losers of one key share a seat, and the rest wait behind them with none. The primary's own writers may take only half |
| A loser took the rank of an older one of its host, and passed it on after that had won. So one host stayed the oldest for ever | A group ranks as its oldest member, and each keeps only its own rank |

Losers wait unanswered, so they also filled every chain of their host, up to its 64 links. A request whose reads fail in one chain is now left out of later ones. These are runs of 12 s on 2 GB, one after another:

| | before | with groups | and that |
|---|--:|--:|--:|
| one key, 199 writers on each host: commits/s of each | 51; 1,580; 66 | 160; 570; 460 | 350; 800; 1,120 |
| longest call, s, and calls that gave `busy` | 11.6; 347 | 3.2; 0 | 1.7; 0 |
| one key with 47 on each, just after a crowd of 600 was killed: longest call, s | 9.4 | 0.43 | 0.16 |
| the gateway with 600 on each: commits/s, longest call, and `busy` | 14,300; 7.2; 0 | 15,800; 10.4; 3 | 15,100; 7.9; 0 |

**No gain is shown for the gateway itself, and a loss is not ruled out.** In three turns on the real machines, old and new made 12,700, 12,900, 17,400 against 11,600, 13,600, 10,500 with 48 processes on each. With 200 they made 21,500, 21,300, 24,900 against 9,900, 16,900, 20,400.
The bare trip was longer in each run that was slower. On eight cores of one machine, with a fixed trip of 5 ms, 141 writers made 14,200, 14,100, 15,100 against 14,300, 15,200, 14,900. With 1 ms, and with 600 writers, the ranges overlapped and were wide.

One of those runs of the old code failed its last comparison, in which a standby was one commit ahead of the primary. The primary's snapshot is taken first, so a killed worker's request that was still in line would explain it. That was not proved.

## Wrong guesses

- **Guests that never sleep would not lose their processors.** Idle loops on every core cut the time taken from 1.7 to 3.7 cores down to 0.4 to 0.8, but the trip stayed at 4 to 5 ms.
- **Seats were the whole cliff.** With groups, 600 writers on one machine made 14,300 commits/s against 14,800. Their longest call halved.

## What stands in the way

1. **The network.** It is half of a typical call or more, and the limit that it leaves is below the target's rate. These machines make 38% of that limit, and the rest is in the second table. It needs machines with a real network and cores of their own.
2. **A hot key moves once in a round trip, with at most 32 changes.** That wait is half to two thirds of the slowest calls. Each change replays the chain before it, so longer turns cost their square. A host that kept its chain's result would not.
3. **The word of the other host's sync** takes 2 to 3 ms of a standby's call, after its own disk has finished. That is the primary's flush and the wait for [new bytes](voter-confirms.md), which were not told apart.
4. **SQL in a crowd,** as above, and a primary that keeps its place however slow its disk is, so long as that makes progress.
