# A voter that is restored with its memory: the cure, and its price

[The problem](bugs/what-no-host-can-know.md) is a standby that is imaged, acknowledges a commit, and is restored before any of its other links has carried a byte or timed out. If the primary dies just then, nobody who is left knows of the commit.
Its cure had only been weighed by reading. It is now built, as [a trial](trials/every-voters-receipt.patch), and was run on the real protocol in the cluster's simulator. It takes two rules:

1. **A commit is confirmed only once every voter has received it.** That needs no sync, since a voter that loses its memory is unsure.
2. **One sure standby elects nobody.** A dead host must be dropped for commits to go on under the first rule, and the two that are left then have the same hole.

These are simulated times in ms, with three hosts and the default settings. The first row has random delays of up to 0.5 ms for each message and each sync.

| | today | rule 1 | both |
|---|--:|--:|--:|
| a commit, on average | 0.98 | 1.04 | 1.04 |
| the next commit, if a standby is paused for 50 ms | 1 | 50 | 50 |
| if it is paused for 3 s | 1 | 3,070 | 3,070 |
| if it dies | 1 | 5,010 | 5,010 |
| if it dies while etcd is down | 1 | **never** | **never** |
| if the primary dies | 500 | 5,520 | 5,520 |
| if the primary of two voters dies, and the third host is back | 480 | 5,500 | **never** |
| one of three voters is restored, and the primary dies | **a commit is lost** | nothing is lost | nothing is lost |
| one of two | **a commit is lost** | **a commit is lost** | commits stop |

So the cure works in both cases, and costs little while all is well. The waits of 5 s could be cut to about 0.5 s by dropping a voter sooner. The rest cannot be tuned away:
every pause of any standby's relay becomes a pause of the cluster, and a sound majority stops for good in two cases that need only ordinary faults. The guide promises the opposite of each, so the trial is not merged.
The loss needs a hypervisor that images, runs and restores a machine within a second or two, during which a third host hears nothing of it.

## Also weighed, by reading

| way | why not |
|---|---|
| The standby pokes its other links with each acknowledgement, and does not wait | It does nothing while the third host is cut off. Otherwise heartbeats already leave only 50 ms |
| A voter distrusts a peer whose heartbeats had a gap of 100 ms | That is a shorter `link_timeout`, and no cure. A pause of that length at a failover would stop the cluster |
| Compare the peers' clocks, to see that time went missing | A hypervisor may advance the guest's clock, and a restore then looks like a pause |

**Four hosts have no such hole,** since their elections share two hosts with each commit, and they now [keep that while one is dead](uncounted-voters.md).

## A second attempt

The first trial stops a sound majority for good. This attempt asked whether every cure must. **It need not.** But [every cure makes commits wait](limits.md#one-of-three-voters-is-restored-with-its-memory-while-a-link-lives) for hosts that are silent, unless the restore is announced.

### What the hypervisor announces

This part is [built](bugs/announced-restore-went-unheard.md).

| sign | verdict |
|---|---|
| The processor's random numbers | They differ after a restore, but only the dead primary saw the first ones |
| The driver's device event | Linux 6.8 sent it, and 6.9 took it back |
| Any reseed of the kernel's random numbers | One comes every minute, so about one failover in 60 would meet one while the dead primary's link was still open, and then wait for an operator |
| `/dev/vmclock0` | It was absent here, so it could not be tried |
| **A reseed that comes too soon** | Chosen. Here the kernel's own came 61.4 s apart. It needs Linux 6.11 |

The first version ended the run at each sign. But root can force a reseed, as some daemons for entropy do, and each would then have cost an election. So the node first asks every voter for an echo, and a false sign costs one round trip.
Real relays were linked with a count that rose every 4 s on all three at once. In 25 s no run ended, and the slowest of 3,577 commits took 65 ms. A sign that comes within a second of a new link does end the run.
So with one every 0.7 s the runs kept ending, and the gateway's p99 was 0.4 s, though every answer was right.

A tester, which is a model, then gave false signs while a voter was away, and sound quorums stopped: every listed voter had to echo. Now one that has had no link for twice `link_timeout` is excused.
That gives up a restore in whose undone second such a voter came back and confirmed a commit. A false sign within those 2 s of a voter's death still ends the run, and must, since that is just how a true one looks.

The sign comes too late or not at all in these cases: in a boot's first three minutes or a relay's first minute, in the last 3 s before the kernel's own reseed, and in the moment that the driver takes to hear of the restore.
A restored primary also passes the check if only its fallback sender had confirmed the commit, and its relay's own links had carried nothing.

### What is not announced

[A second trial](trials/witnessed-commits.patch) has two cures, on the real protocol in the cluster's simulator.

- **Every link.** A node counts its sync of a commit only once every link that could prove its run, including that to etcd, has carried an echo since the commit came, or has timed out. No image from before the commit then has a live link.
- **A mark in etcd.** The primary confirms a commit once a third voter has received it. If that takes 2 ms, it stores the commit's number in etcd instead, and nobody is elected with less.

These are simulated times in ms. Each message and each sync takes up to 0.5 ms, and each message of etcd up to 1 ms.

| | today | every link | a mark in etcd |
|---|--:|--:|--:|
| a commit, on average | 0.96 | 1.72 | 1.02 |
| the same, once a standby has died and been dropped | 1.14 | 1.55 | 1.85 |
| the next commit, if a standby is paused for 50 ms | 1 | 51 | 7 |
| if it is paused for 3 s, or dies | 1 | 1,001 | 7 |
| if etcd falls silent | 1 | 1,801 | 1 |
| if both happen | 1 | 1,801 | **never** |
| if the primary dies | 521 | 1,022 | 523 |
| if the primary of two voters dies, and the third host is back | 501 | 1,002 | 501 |
| a standby of three voters, or of two, is restored and the primary dies | **a commit is lost** | nothing is lost | nothing is lost |
| the same while etcd is silent | **a commit is lost** | nothing is lost | nothing is confirmed |
| the primary is restored, and the standby that helped it dies | **a commit is lost** | nothing is lost | **a commit is lost** |
| of 300 ordinary seeds, those that fail | 0 | 0 | 0 |

The mark's loss is the trial's own fault, since its mark has no digest, and the restored primary takes it for its new commit's. But it also writes to etcd for each batch while a standby is away, which fills an etcd that nobody compacts.

**Every link is a whole cure, and nothing stops for good.** It is not merged, for three reasons. Each batch of commits costs every voter a request to etcd. A pause of any voter's relay, or of etcd, becomes a pause of the cluster of up to 1 or 2 s, where the guide promises none.
And it has no model, no fallback sender, and no run on real processes yet. The two together should wait only when a standby and etcd are silent at once, which is the least that the proof allows. That was not built.
