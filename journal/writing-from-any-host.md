# Writing from any host: the engine's half

**The problem.** A service on three hosts got `not_primary` on two of them, and a failover meant restarting its programs elsewhere. Transactions here are optimistic and validated by value, so a
body can run on any host if its commit can travel. [forwarding.md](../docs/internals/forwarding.md) describes what was built.

## Hot keys decide the design

In the gateway the hottest account and container each take 3.5% of all commits, which at 25,000/s is about one in each round trip of 1 ms. A model and a prototype came first. Both had 47 writers on each of three hosts.

| a body reads | model: attempts lost, and p99 in ms | prototype: commits/s of 25,000 offered, attempts lost, p99 |
|---|--:|--:|
| what is confirmed | 66%, fails | 9,800 to 11,900, 82% |
| the end of its host's log | 30%, 59 | 18,300 to 19,000, 72% |
| that, with a claim for each loser | 8%, 8.4 | |
| chains | 7%, 6.4 | holds, 12 to 14%, 11 to 42 |
| **chains, with host claims** | **6%, 5.1** | **holds, 10%, 7.4 to 7.8** |

**Chains.** The prototype had an overlay of its own, which knew only the gateway's calls. To put one under every read and cursor would have cost all users a branch, and much code. `update_many` already lets a body read a
draft, so a chain is a draft that is never ordered. To replay all of a host's 25 or so unanswered requests for each body would take far longer than the body. So a body runs plainly first, and again on a chain only if a
Bloom filter says that it has met one. The price is a second run, which `wharf-bench` counts as a retry.

**Host claims** are ordinary claims, so the primary's writers obey them with no new code. That was not enough. A local writer waits with no claim of its own, and so committed at the moment when the next host was told to run,
and that host's whole chain lost. Now it takes a place in the line.

The machine was too busy to time a trip of 1 ms, so these runs are scaled to 10 ms and 2,500 commits/s, which keeps one hot commit in each trip. They are single runs of 4 or 5 s, on 0.1 GB, before voters confirmed by themselves.

| | p50, ms | p99, ms | bodies run again | saturated, commits/s |
|---|--:|--:|--:|--:|
| claims of 10 ms, whatever the trip (on a busier machine) | 44 | 273 | 21% | 3,600 |
| claims that last three measured trips more | 51 | 327 | 20% | 5,000 |
| that, and the primary's writers join the line | 31 | 145 | 16% | 4,400 |
| the same, twice more | 34; 31 | 161; 151 | 17%; 16% | 5,500; 4,600 |

So the line halves the p99. The longer claims showed no gain in the tail, and the saturated rates are too noisy to rank. They stay because a claim that is shorter than the trip protects nothing.
Counted in the applier, 12% of first attempts lost at 2,500/s, and 6% of second ones. A loser waited there for 2 ms on average.

On a quiet 32-core guest, with voters that confirm and the gateway's faults, single runs gave a p99 of 13 ms at 25,000/s with a trip of 1 ms, and 6.6 ms with 0.2 ms. Both saturated at 44,000/s. The targets were 6.5 and 2.5 ms, and 60,000 and 80,000/s,
so **all four were missed.** The trip made no difference to the rate, and nor did twice the writers (41,400 and 43,200/s in later runs of 3 s). With all writers on the primary the same machine gave 49,600/s, so most of the gap is not forwarding's.
The appliers took half of the relay's 2.5 cores, in a flat profile. [A trace](any-host-speed.md) later showed where the time goes.

## Choices that removed a state

| question | chosen | instead of |
|---|---|---|
| Who owns a cell of the outbox? | The slot does. A slot is already taken back from the dead, and never from the paused | A pool of cells, which enough paused workers would empty, or a ring, which one could block |
| How does a worker learn that it has won? | Always from its receipt, in a confirmed snapshot | A quick path by the commit's token, and receipts only after a failover. That path would have been the rarely tested one, and a restored machine can reuse a token |
| What does a deferred commit wait for on a standby? | Its confirmation, which is one sync more than its verdict | Tickets that a failover can lose. The cost is that a handle of Node or asyncio makes one commit in each round trip there |
| Who fences a host that has become the primary? | Its relay, by a link to itself | A second way to open a channel and to replay a request, in every worker |
| Where are receipts kept? | In two ordinary tables that listings leave out. Backups, copies, checks and compaction needed no change, and nor did the format | A tree of their own, with a feature flag |
| One table or two? | Two. Every request reads its channel, and a batch runs a body again if a leaf that it read has been edited | One, whose leaf every receipt would edit |
| What does `commit_and_read` give? | The transaction's own snapshot with its writes over it | A snapshot at the commit, which a checkpoint can pass first, or keeping the gate for a second trip |

**An exclusive transaction that has lost the gate.** The plan was to validate it by value. But its caller was promised that nobody else commits, and may act on what it did not read there: another snapshot, or a cache that it has checked by position,
as SQL on rows does. So it is a conflict. The VFS and the drop-in each have a row that all their commits change, and name that, so a lone writer of theirs still goes through a failover.

**On the old primary** a lost commit was meant to be found absent by its token. A primary that loses a link draws a new epoch, though, which the others may never hear of, and an unknown epoch is *pending* for ever. A round now ends that wait.

## What the checks found

- The simulator found a chain that was no serial history, in 9 of 1,174 seeds. It had taken in an exclusive request, which has no reads to check. Nothing wrong was committed, but a body saw it.
- It also found a relay that was paused inside `confirm` while its fallback sender went on, and then called the commit missing. That race is older than forwarding.
- Two of its first reports were the checker's mistakes. It expected a read to settle the commit in doubt of another live process, and every host to have the last commit at the end.
- Nine planted bugs are each caught. The slowest, a read that ignores orphans, took 230 seeds.
- An independent test on real relays then found four wrong answers that the simulator's checker had allowed, or never asked about. `update_many` left 32 bodies in doubt where it promises one. A deposed primary forwarded a deferred commit
  before it had noticed the loss of an earlier one, so the later ticket vouched for that. The gate could be granted on an old primary's tail. And a read was not final on a host that had been denied, or in a new session.
  Each came from a promise of the one-host interface that the design had not listed.

**`deny-writes` was withdrawn.** A denied host gets no link, and so no fence for the requests that it has sent. I first had its reads wait until those must have timed out on the primary, and a paused relay there then committed one
after a read had called it absent. To refuse such reads for good would disable any host that is denied under load. The cure is a link that only fences.

**It is back, with that link.** etcd's record lists the hosts that have had the right, and the primary's applier refuses their requests but opens their channels. To the engine, such a host is one whose every request fails, so nothing new had to be proved.
The other way was to let a denial begin a new term, which fences every applier. It needs no lasting link, but workers settle by channels, so each commit under way would have ended in `outcome_unknown`. The simulator denies and allows hosts in a quarter of its forwarding seeds, while the primary's relay is paused.
That check is weak. A denied host that takes its orphans for settled was not caught in 1,444 such seeds, nor one with no link in 500, so neither is among the planted bugs. The second fails two ordinary tests.
The script that had the command withdrawn was right in three runs: the read gave `busy` while the primary's relay stayed paused. With that host's session restarted too, a failover came first each time, so that showed nothing.
