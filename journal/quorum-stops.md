# A sound majority always commits

## The problem

A stress of 0.7.3 stopped a quorum of three with one death, in 5 runs of 5 and 4 of 4. The third host was installing a copy of some hundred megabytes, in the one loop that also sent heartbeats.
After 1 s both survivors had lost their last link, and so their sessions. A new session is unsure, and the election then waited for the dead host. With a copy of 6 MB it never happened.
Six more stops were known, and none lost a commit. So no cure was worth a commit either: each change of who may vote went into the Spin model first.

## Slow work in the loop

| option | for | against |
|---|---|---|
| Install a copy on a worker thread | It is the one call that takes minutes | It leaves undos, appends at the log's cap and the syncs of notes. The node gains a state in which it has half an engine |
| Make every call of the engine asynchronous | The loop never waits | Each append of a standby would pay for two more wakes, on the path of every commit |
| Let a second thread run the state machine's links while the first is inside a call | No new message | It could learn of a voter's new session in the middle of a step, after the check that ends the spare |
| **Keep the links below the state machine** | It covers whatever is slow, now or later, and a step stays atomic | The status says that the relay is silent, and an election that needs that host waits, until the work ends |

The last was built (`cluster/net/link_keeper.h`). A host that is installing could not have answered for its log anyway. The trap was a host that hangs for good: its pings must neither pass for a primary's heartbeats,
nor count it among those that a winner reaches. So a link has two times, its last round trip and its state machine's last answer.

### The installation moves out after all

Keeping the links left one stop: an election that needed the installing host's report waited for it, though the other two were sound. Nor could that host take a new link or poll etcd, so it lost its session if both peers went.
The objection had been a state with half an engine. That shrinks to one rule if the protocol is shown the old log until the end (`cluster/host/installation.h`).

| the installing host reports | verdict |
|---|---|
| nothing, as a witness | It would be unsure, and would have to end its session |
| the copy's point | An installation can fail and leave the old log, which would then have won with a claim that is too high |
| **its old log, and leads no term in which it installed** | Chosen. That is true of all that it has acknowledged. The model holds with an installation at any moment, in 4, 7 and 24 million states |

The model's first form let a node install a copy from an epoch that it had not promised, and rightly failed. A test then found a stop that a slow copy had too: the primary dropped a dead voter in favour of the one that awaited its copy, and the new term could not use the first when it returned. A change of voters now needs a majority that can sync.

The time that `wharf cluster status` takes shows what holds the loop. These are single runs on a busy machine.

| the slowest status | |
|---|--:|
| during a copy of 600 MB in tmpfs, before | no answer in 2 s |
| the same now, in tmpfs and on a disk | 0.64 s, when the idle primary's took as long; 0.04 s |
| during the undo of 16.5 MB, the longest tail | 0.06 s |

By reading, the loop still waits for a standby's room in its log, for the sync of a copy's parts once a second, and for the syncs of notes. That host could not help meanwhile, or they last one sync.
It also waits for etcd before a relay has enrolled and after its removal, when it has no link, and for the first look-up of etcd's name.

## The other stops

| stop | cure | what else was weighed |
|---|---|---|
| A paused relay cost an election | Time in which it did not run counts neither against its health nor as its voters' absence | The prototype mended only the first, which leaves a pause of over 5 s to drop a voter |
| An empty host could not finish its copy from the survivor | The survivor takes office with the old voters, sends the copy, and then calls another election | To make the empty host a voter at once had been tried before. One more lost disk then left nobody to elect |
| A standby died and the other restarted | The connection to etcd is a link, and a sure last primary elects alone | See below |
| The primary died and a standby restarted | None. The operator vouches | A witness's word for how far that disk had synced misses a disk that was put back a moment later |
| Two voters awaited copies | Each notes where its log ended before an undo or a copy, and the third wins if it has as much | Letting the third win unasked loses commits if its own disk is old. The noted point counts only where most logs are missing, since an unconfirmed tail could otherwise block an election that works today |
| With etcd down, a paused standby stayed out | It resumes its old session, which never counts again (`cluster/protocol/resumption.cpp`) | See below |
| A slow standby grew the log of a 225 MB database to 6 GB | A hold keeps no more than the database's size. Beside 2 GB of overwrites of a file of 450 MiB, the log's peak fell from 2,024 to 568 MiB, in one run each | A limit in the relay is checked once a second, and not at all while it is paused. `--keep-log` alone would never let a large copy catch up |
| One outdated member of etcd, or a new authority | Surveys go on while the record is older than one seen before, and libcurl caches no authority | |

**etcd as a link.** The first idea was that the same TCP connection is proof enough. It is not: a peer closes a silent link after 1 s, and etcd never does. A machine that ran for less than one poll after its image was taken could
be restored at any later time, and find that connection alive. So two answers must also be within 2 s of each other by etcd's `Date` header, which a restored machine's own clock cannot fake. Leases would have meant writes.

**Resuming without etcd.** The study proposed that the voters grant a new session. The danger is a restored machine whose report is already in etcd: it then helps to confirm a commit, and its old report elects a host that lacks it.
Erasing that report is not enough if the original machine lives on, so the voters end the whole session. A voter that restarts would forget that duty, so the list starts at the primary, which tells it again before it can be sure.

## After etcd has lost its data

A forced promotion saw no record, and so no sign that two other voters were confirming. It now greets them, and forks if any is missing.

| how to fork | why not |
|---|---|
| A new epoch and tag, as before | Old hosts could join the new record, and backups and archives saw one database |
| Change the id in place | It seals the header, the marks and the root. No one write changes all three |
| Confirm the tail, and then back up and restore | A fork that then failed would have shown commits that the old cluster may take back |
| **The same on a copy of the files** | Chosen, though it needs room for two copies. One rename is its only effect. It took 3.3 s for 100 MB, of which 1 s was the wait for dead hosts |

Forking every time would make the common case, a sound cluster with an empty etcd, copy every host again. So there is no fork if every other voter answers, has no primary and knows no later epoch.

A machine that is put back to before its quorum is byte for byte a lone one, so only its environment can know better. `WHARF_REQUIRE_QUORUM` names files and not paths, since a path that differs in a container would turn it off in silence.

## Checks

| | |
|---|---|
| The model, with the last primary's report | All 44 searches gave the expected result, the largest with 39 million states. An unsure last primary loses a commit within 40,000 |
| The model, with resumed sessions | It holds in 17, 20 and 9 million states. Letting the primary list a session at any moment had passed 40 million with no restore at all, so it now lists only one that has lost its links |
| The protocol's simulator | 20,000 seeds pass, with busy relays and resumed sessions. Its first 200 seeds resumed no session until a focus was added for that. The three new mistakes are caught at seeds 42, 102 and 610 |

The real programs were also put through each stop, with three hosts on loopback.

| | a commit succeeded after |
|---|--:|
| The primary's relay is paused for 1.5, 3 and 5 s. There was no election | 0.02 s at most |
| A standby dies, and the other restarts | 0.34 s |
| Both standbys come back empty | 0.69 s |
| The primary of two voters dies, and the third host returns empty, for 50 MB | 1.06 s |
| etcd is down, a standby is paused for 3 s, and the other then dies | 0.01 s, but at first never in 4 runs of 6 |

In those four, etcd had failed within 250 ms of an election, before the standby had polled and seen its term open. It now polls at each tick until then, and 8 runs of 8 passed. A shorter window remains.
Beside a standby on a link of 2 MB/s, 1.8 GB of overwrites of 225 MB of rows took the primary's log to 760 MiB, in its two copies. Two hosts that await copies were tried only in the simulator.

`spare_of_only_voter` is not caught in 20,000 seeds, and was not in 0.7.3 either. Neither the model nor the simulator has two live machines under one name, so that part of the argument for resumed sessions is only reasoned.
