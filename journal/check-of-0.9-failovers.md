# A check of 1,700 failovers with every host writing

This is model-checked: a model that wrote none of the code ran the real programs on one busy machine, and judged what their clients recorded.
**Through 1,736 changes of primary, it found nothing lost, doubled or stale.** It found four errors that were truthful, but that the documents ruled out at the time.

## The method

Each cluster had three or four hosts in network namespaces, three members of etcd, and `allow-writes`. Up to seven clusters ran side by side, most with `--failover-after` at 0.25 or 0.5 s.

Clients on every host recorded each attempt, outcome and read. A commit extends one of 48 hash chains, of which a few are hot, and adds 1 to a counter and to a row of its own. A third also move money between 16 accounts.
Others are only a blind add. The clients use `update`, `begin`, deferred commits, `update_many`, exclusive and interactive transactions, and commits of several MB, beside bulk loads, compactions and backups.
Readers on all hosts take fresh and local snapshots, and ask about other hosts' tickets and points. After `outcome_unknown`, a writer asks its own host what became of the commit. From the second round on, so does a killed writer's successor.

The judge rebuilds the chains from the final state, and checks every outcome, ticket, point and read against them and against real time. It caught each of seven faults that were planted in a record:
a lost commit, a lost add, a doubled add, a refused commit that took effect, a stale read, a fresh snapshot with an old point, and a wrong answer from `holds`.

A second load is SQL on rows, with transfers, counters and `AUTOINCREMENT`, under both settings of `wharf_writers`. Its judge was not tried with planted faults.

| build | load | runs | faults | elections | changes of primary | confirmed commits | reads |
|---|---|---|---|---|---|---|---|
| 3291283a | chains | 5 | 726 | 419 | 343 | 1,431,014 | 1,296,913 |
| 7f000fef | chains | 5 | 713 | 462 | 330 | 1,137,640 | 1,311,365 |
| 19b9c85d | chains | 5 | 815 | 533 | 382 | 1,452,112 | 1,675,760 |
| cc2357e4 | chains | 5 | 672 | 461 | 335 | 1,313,451 | 1,503,939 |
| cc2357e4 | chains, with most writers' timeouts at 0.3 s | 4 | 201 | 195 | 183 | 416,000 | 317,356 |
| 05434a85, cc2357e4 | chains, with both standbys' disks full | 2 | 42 | 6 | 0 | 165,145 | 215,074 |
| 19b9c85d, 05434a85 | SQL | 4 | 373 | 209 | 163 | 214,469 | 61,981 |
| all | | 30 | 3,542 | 2,285 | 1,736 | 6,129,831 | 6,382,388 |

No run was wrong, and every cluster settled after every fault. Two short trials of the rig are not counted, and were right too. A change of primary is counted only between two moments at which all hosts followed one, and some were switches.
Of the engine and the relay, these builds differ only in one fix to backups.

The faults overlapped, up to three at a time, except in ten runs of single faults:

- about 770 cuts, of one direction, both, some peers or by resets, and 15 slow links;
- about 720 pauses and 690 kills of hosts, relays or programs, and 230 switches;
- 233 power cuts on ext4 that lose or tear unflushed writes, of one host, two or all three;
- 122 empty disks, and 254 steps that in turn imaged a disk and put it back, most of them among four hosts;
- 52 times that etcd was killed, paused or cut off, and 133 disks that were full, failing or stuck;
- 115 runs of `deny-writes`, and 135 more in which a host was denied and restarted while the primary's relay was paused or could not hear it;
- 66 copies with slow syncs. In 52, the status showed the installation under way before that host or the primary was killed, paused, cut off or lost its power.

## The promises

| the promise | verdict |
|---|---|
| Each commit takes effect exactly once, and one that returned is never lost | Held, through over 800 rewinds and 400 copies |
| Transactions on all hosts are strictly serializable, interactive ones too | Held, as far as the chains, the counter, the accounts and real time show. The judge looks for no cycle across chains |
| Every error but `outcome_unknown` means not committed | Held, for over 150,000 refusals |
| A fresh read has all that had returned, and no handle goes back | Held |
| Tickets and points hold on every host, and an undone one is never confirmed | Held. Of 1.7 million answers about 1,200 were no, and about 200 of those came from `holds` |
| After `outcome_unknown` or a death, a snapshot on the same host is final | Held, in over 2,300 and 4,600 cases, also in a denied host's new session |
| Reads go on while most voters have no room | Held in all 126 probes of the two runs for that, in one of which commits gave `no_space`. Amid other faults a few probes gave `busy`, and were not traced |
| An archive is one history, and its points have their nonces | Held in one run with 128 changes of primary. 12 points restored the rows that a reader had seen there. The same with another nonce, and 15 undone points, were refused |
| `AUTOINCREMENT` uses no id twice, and by default ids rise in the order of the commits | Held |
| A failover is a pause and no error | Held for `update` under single faults, with a timeout of 10 s. The exceptions follow |

## Errors that the documents ruled out

| error | how often | cause |
|---|---|---|
| `update` or `commit` on a deposed primary gives `outcome_unknown` before its timeout. The guide allowed that only for deferred commits | 6 times on handles that defer nothing | In the two cases traced, the host had been cut off and came back by taking a copy. `fail_as_history_says` then does not trust a commit that it finds, as [forwarding.md](../docs/internals/forwarding.md#exactly-once) says |
| An `InteractiveTransaction` gives `not_primary` on an allowed host | 7 times in the runs with no denial | Its host was deposed while it was open. The call that throws was not traced |
| In SQL, a transaction that has only read gets `SQLITE_BUSY_SNAPSHOT`, at its first or second query | 4 in 62,000 | Probably the last, which the store turns into that code |
| `at_least` of a lost ticket or point waits out its timeout and gives `busy`, and not `outcome_unknown`. `wait` can take as long | Dozens of times | Probably a ticket whose whole epoch was lost, since a standby waits for an epoch that it does not know |

One alarm was false. Three readers waited out 10 s for tickets of commits that had been kept. The runs with short timeouts showed three more, all from an `update_many` that was left in doubt, whose tickets are never confirmed.

## Not checked

Python, Node, C, Go, SQLite's VFS and the LMDB drop-in; the feed; five or more hosts, hosts with no vote, removals and upgrades; machines that are restored with their memory; real machines; and the length of a failover's pause.
The load was about 1,000 commits a second in each cluster, so the relay's ways under heavy load were hardly met. SQL met no power cut, old disk or denial.
No relay's log showed a standby that lacked room for a commit that it had been sent, since the primary refused those first. Nothing aimed at etcd's failing just as a term opens.
