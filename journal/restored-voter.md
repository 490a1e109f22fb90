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
