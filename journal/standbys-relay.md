# The relay as a product

**The problem.** The protocol ran only on a stand-in engine, and no command started it. [standbys-protocol.md](standbys-protocol.md) has the protocol,
[standbys-copies.md](standbys-copies.md) the copies, and [standby-engine.md](standby-engine.md) the engine's side.

## Choices

Only the chosen side of each was built.

| question | chosen | the other way, and why not |
|---|---|---|
| Standbys without etcd | A small `FixedNode` around the same `Leader` and `Follower` | A stand-in for etcd inside the primary would make its commits depend on a relay. A second stream would need its own tests. |
| `wharf cluster` | It runs `wharf-relay` under that name | Linking it in would give the plain command OpenSSL and libcurl. |
| Asking a relay | A local socket, answered by the loop | A status file that is rewritten all the time would wait for the file system's journal. |
| Joining | A relay adds itself to etcd's record, and learns etcd's URLs from a greeting | An `add` command is one more step to forget. The price is that a removed host joins again if its relay restarts. |
| An old primary, without etcd | It demotes itself on meeting a later one | Only reporting that would let it go on taking writes that are doomed. |

## A restarted primary

Only sure reports counted if they were a majority, and a restarted node is unsure. So each restart of the primary's relay moved the primary away from its writers, and
undid their commits under way. Now all reports count once all are in, and the restarted node names itself as preferred. The model was changed first: all its searches
gave the same verdicts as before, and the simulator caught all 26 planted mistakes.

## Wake-ups

At 25,000 commits/s with two lagging standbys, `perf` found over a third of the primary's relay in context switches. Three changes went in together, and **were not timed one by one**:
the thread that hears the bell steps the protocol itself, acks and confirmations that say nothing urgent ride on the next message, and without a quorum commits go once a millisecond.
These are counts over 2 s on an overloaded machine, in one run each.

| | system calls | context switches | processor time, ms |
|---|--:|--:|--:|
| the primary's relay, before | 32,700 | 10,100 | 654 |
| after | 7,200 | 2,100 | 270 |
| a standby's, before | 114,300 | 14,600 | 1,170 |
| after | 87,800 | 5,000 | 753 |

The machine was busier in the second run, which also makes batches larger. On a quiet one the primary's relay still takes 0.27 of a core, so the gain in time is not shown.

## Figures

Commit b8f32e8e on an otherwise idle 32-core guest, with `wharf-bench gateway --gb 0.5 --report-seconds 5` and the situations of [benchmarks.md](../docs/reference/benchmarks.md#situations).
**All three hosts shared one disk**, and talked over loopback. Each period lasted about 4 s, so these are bursts, from one or two runs. Every answer was right. The floor's p99 was 0.39 to 0.48 ms.

| at 25,000/s with the workers' faults | p50, ms | p99, ms | target |
|---|--:|--:|---|
| no standby | 0.47; 0.50 | 1.95; 1.92 | |
| two lagging standbys | 0.84; 0.66 | 3.4; 2.4 | |
| their lag | 1.5; 1.4 | 3.0; 2.9 | 5: met |
| a quorum of three | 2.6 | 13.5 | 2.5: **missed** |

| | found | target |
|---|---|---|
| a quorum, saturated by 47 writers | 33,000/s at a p50 of 1.4 ms and a p99 of 2.5 ms. With no standby, 73,000 and 86,000 | 50,000: **missed** |
| from the death of the primary's host to the next commit | 0.54 s, and the queue was gone within the 2.4 s that followed | 0.7 s and 3 s: met |
| two first copies of 0.6 GB at once, until both had caught up | 7.2 and 8.3 s. The writers' p99 went from 3.9 and 4.7 ms, in the run's first second, to 7.2 and 8.0 | at most doubled: met against that second, but not against the 1.9 ms above |
| the relays' processors | 0.27 of a core on the primary and 0.58 on each lagging standby; 0.9 and 1.0 with a quorum | |

An earlier call, of commit 6c9a6c50 with `--gb 1`, met a host that was short of processors: even with no standby it fell behind 25,000/s. There the lag's p99 was 5.4 ms, a quorum
saturated at 14,500/s, a failover took 0.54 s and a switch 0.06 s, and a standby that had been away for 5 s at peak caught up in 1.5 s.

The copies ran at about 80 MB/s each, where 40 GB in five minutes needs 133. The receivers give way to others on their disk, and here that was the primary's. Neither a copy between two disks, nor
one of 40 GB, nor an absence of ten minutes was measured.

## Why a quorum misses

[quorum-latency.md](quorum-latency.md) and [spare-relay.md](spare-relay.md) have the later work on this section and the next.

A writer has one commit under way, so 47 of them make 47 commits in each commit's time. At 1.4 ms that is 33,000/s, and at 25,000/s they are busy three quarters of the time. The p99 is then their own queues.
Two syncs overlap in those 1.4 ms, and the rest is waiting for a flush to begin, and six wake-ups: the primary's watcher, the standby's loop, its flusher, its watcher, the primary's loop and the writer.
We did not measure those one by one. The primary's relay takes 0.9 of a core under one mutex, so it may itself be the limit.

What to try next: sync on the thread that appended, which saves two wake-ups but lets a stalled disk stop the heartbeats; poll briefly before sleeping; and encode a batch once for all standbys.

## No spare relay

A spare that only streams would help with a paused relay, and not with a killed one, whose session ends. Its links would also need the proof against restored machines, which the model does not have for them.
So a pause of the primary's relay stops commits for as long as it lasts, up to a failover, and a kill costs an election.

## What testing taught

- A script ran three hosts in network namespaces, each with two writers and a fresh reader. One fault at a time, it killed or paused a host or its relay, cut links, stopped etcd, put back old and empty disks,
  killed all three, or switched. In 1,150 faults with 900 elections, 1.2 million answers had no loss, stale read or second order. Its one alarm was its own: it had named values by process id, and an id was reused.
  It did not cut the power, and was written by the code's author.
- Its logs showed two faults that no check saw. A relay that had not yet read etcd refused its peers as strangers. And every later copy sent every page: see the other entry.
- Two test classes in one program had one name. Only the sanitizers noticed.
- One writer of small commits made a kept log of 256 MiB take 4.6 GB of disk, all padding. The engine now caps that.
