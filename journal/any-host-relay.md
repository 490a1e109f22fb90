# Writing from any host: the relay's half

## The problem

A service on three hosts got `not_primary` on two of them. The engine can now send a commit as a value, but something must carry it, say who may send one, and work beside relays of 0.8.0 while a cluster upgrades.

## New messages beside 0.8.0

The first plan was a list of capabilities in the greeting. It was not needed: a greeting of 0.8.0 already says how many kinds of message its relay knows, and a peer is sent no other.
A real cluster of 0.8.0 was upgraded host by host. After each host the primary was moved to each of the three, and every host read its commit.

| who may write is kept in | for | against |
|---|---|---|
| an option of each relay | No shared state | A host would grant itself the right, and the primary could not tell after a failover |
| the database's pages | It survives the loss of etcd | The state machine reads no rows, and a backup would carry the right into another cluster |
| **etcd's record** | One place, which every relay already polls | 0.8.0 calls an unknown field damage |

So the record has format 3 only while it has writers. A relay of 0.8.0 that returns then says that it cannot read that format.

## Routes

The engine wants order and at most one delivery. TCP gives that, but the protocol assumes less, and both simulators lose, repeat and reorder messages. Sending again would have needed buffers at both ends.
A route instead ends at the first gap, and the engine settles by its receipts, as after any lost link. That has no state of its own, and makes the simulators take the rare path all the time.

A standby stops at 256 KiB that the applier has not taken. Its acknowledgements queue behind requests, so a larger window could close a slow link. At a round trip of 1 ms that still carries 250 MB/s.
An applier can wait for as long as any commit, so it has a thread, and one that is stopped is joined only once it has ended. The primary's route to itself was not foreseen: without it, nothing settles the requests of a host that is elected while they are on their way.

## Health checks

| `/ready` goes by | what is wrong with it |
|---|---|
| the relay's role | A primary that is cut off from its voters and from etcd stays one for ever |
| the role, and the age of what it last heard | Two of five hosts hear each other and can serve nothing. A busy loop would fail the check while the spare serves every read |
| **a real fresh read** | It costs a round trip, and a thread for each connection |

libmicrohttpd was chosen over cpp-httplib, since it has limits for connections and takes a socket that is already listening.

## Changing the key

With one identity for every key, the end that accepts cannot tell which to try, so the identity is now a hash of the key. Relays of 0.8.0 ignore it.
Three steps (add, move to the top, delete) would have needed no more. Offering the next key after a refusal saves the operator one of them.
Closing the links of a deleted key would pause commits, and leaving them open would keep a thief in. So each end proves its other keys on the link, by TLS's exporter.

## What was left in the loop

Moving a copy's installation out of the state machine's thread was weighed again here, and seemed to gain no commit. [It does, and was built later](quorum-stops.md#the-installation-moves-out-after-all). The reasoning was this. If the primary of three dies meanwhile, the survivor needs the installing host's disk for its first commit, so it must wait for the end either way.
A host with half an engine would also have to end its session, and would come back unsure, where today it stays sure. Only the status would gain, and that already says why the relay is silent.

## Figures

These are single runs of 4 to 6 s on a quiet 32-core guest, with 47 writers on each of three hosts, the gateway's faults, and 0.25 GB in tmpfs with syncs of about 0.1 ms. Voters [confirmed by themselves](voter-confirms.md), and every answer was right.

| | round trip of 1 ms | its target | of 0.2 ms | its target |
|---|--:|--:|--:|--:|
| p50 at 25,000/s, ms | 2.8 | | 1.4 | |
| p99 at 25,000/s, ms | 13.1 | 6.5 | 6.6 | 2.5 |
| saturated, commits/s | 44,000 | 60,000 | 44,200 | 80,000 |
| no commit after the primary's host dies, ms | 526 | 700 | 521 | 700 |

Saturation is the same at both trips, so something takes 23 µs of each commit in series. The primary's relay used 2.2 to 2.8 cores.
A profile on a busy machine gave its two appliers a quarter of its time each, the loop and the bell's thread 42% together, and the flusher 5%.

The first guess was therefore the appliers, and it was wrong for most of the gap. In later runs of 3 s at 0.2 ms, on a quiet guest that lost some time to its host, the same 141 writers made 49,600 a second with all of them on the primary.
Spread over three hosts they made 41,400, and twice as many writers made 43,200. So forwarding costs about a sixth, and the rest of the limit is the plain quorum's.
On a busy machine a standby's relay took 16 to 19 µs for each commit, and that of 0.8.0 took 17 to 20, in three runs each. At 50,000 a second that is nearly a core, so the standby's one loop is the next suspect. That is not proven.

The same later runs gave a p99 of 17.6 ms at 25,000/s and 1 ms, and 4,800 commits/s for SQL on rows with `many` at 1 ms, whose target is 10,000.
PostgreSQL with a quorum, the fresh reads, and five hosts with twelve followers ran only on a busy machine, so there are no figures to set against their targets.

## Checks

| | |
|---|---|
| Elections among up to six voters | `counting.pml` holds for four voters in 56,000 states and for six in 7.9 million, with one standby restored unnoticed. With the earlier rule both lose a commit |
| Planted mistakes | They now run with a node's own invariants turned off, since a broken one shows only that the mistake ran |
| A stop at seed 2646 | It was the stand-in engine's. It kept an unfinished copy after its log had passed that, which the real engine drops |
