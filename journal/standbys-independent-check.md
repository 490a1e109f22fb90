# An independent check of standbys

Somebody who had written none of the code set clusters up from the guide, recorded what clients sent and got back under faults, and checked
the record against each promise. Within the stated conditions it found no loss, no stale read and no second order. It found one lasting outage,
and several mistakes in the operator's commands.

## The method

Each host had its own network namespace and file system, a relay, and ten Python programs that used only public calls. Most transactions added a link to
a hash chain, and kept a checksum of the rows that they changed. So any snapshot names the whole order before it, and can be checked for being whole.
The load also had large transactions, bulk loads, range erases, batches, compactions, watchers, feed consumers that moved between hosts, and chains of backups from every host.

| the promise | the check |
|---|---|
| No confirmed commit is lost, and none appears twice | Each one's mark is in the final state, with a count of 1 |
| A commit that failed for certain never appears | Its mark is absent |
| There is one order, and nothing seen is taken back | Every link that anybody saw is in the final chain, a number has one epoch, and all hosts end equal |
| A fresh read is not stale | It has all that any call on any host had returned before it began |
| Tickets and points hold on every host | No lost one is confirmed, and no surviving one is denied |
| A lagging standby shows whole prefixes | The chain and the checksum, also in snapshots that are held through copies |
| The feed has no gap or repeat | Each commit is the next link |

The checker can fail. After a forced promotion of a lagging standby it reported 1,386 lost commits and 265 stale reads.

## The last run

It ran the code of b180376f for 330 s, on eight quorums of three or five hosts, with `--failover-after` from 0.2 to 0.5 s. A failover here is a change of the host on which
writers succeed, and up to 271 of them were planned switches. There were **1,042 failovers, 866,090 confirmed commits and 193,444 fresh reads, with no violation**, and no cluster took over 8 s to recover.
A lagging cluster beside them made 148,133 commits through 26 moves of its primary. With the runs on earlier code there were 2,513 failovers of a quorum.

| fault | times |
|---|---|
| a host killed; its relay killed or ended; some workers killed; all hosts killed | 405; 169; 18; 7 |
| a host paused; its relay; some workers; a busy writer, for up to 15 s | 338; 312; 26; 1,915 |
| a host cut off; in one direction; single links | 434; 232; 17 |
| a power cut, of one host or of all three | 157 |
| an old disk; an empty one; either, while the only other holder of the commits is away | 125; 25; 62 |
| a full disk; etcd killed or paused | 33; 16 |
| a switch; a removal; programs that open and close with no relay | 282; 9; 57 |

Shorter runs covered two and four voters, a real disk, and giving lagging standbys a quorum under load. Two empty disks, and an etcd that was empty or old, stopped the cluster and lost nothing.

## What it found

| the find | what was done |
|---|---|
| On a link of 50 Mbit/s, one value of 20 MB stopped a quorum for the 50 s that it was watched, through 50 elections | The window now follows the link; see below |
| `vouch` accepted an empty disk, the status invited it, and a confirmed commit was lost | It is refused |
| `promote` on a host with no relay deposed a healthy quorum | It is refused |
| A relay whose own directory was lost did not start again. The status kept an error of etcd's after etcd was back | Both are mended |
| A quorum's host said `following` when it was parted or had no link. Nothing told of two relays with one name, or why two empty disks elect nobody | The status says each |
| Files from before the first election, put back later, were a second primary | Their relay now demotes them. Until then they take writes, and until they catch up their plain reads are old. This is a known issue |

The last one stays because only a commit tells the files that they have a quorum. Setting that flag from the relay was not tried: older commits that are replayed would clear it again.

## The window

Heartbeats queued behind a fixed window of 8 MiB, so no echo came within the link's timeout. Each new link began again from the confirmed commit, and never reached its epoch's first.
A window now starts at 256 KiB. It grows while batches are queued for under an eighth of the timeout, and shrinks above a quarter. The shortest trip is subtracted, so that a link that is only long keeps a large window; that case was not measured.

| one link, shared by two standbys | the next commit after a value of 20 MB, before | after |
|---|---|---|
| 200 Mbit/s | 1.8 s | 1.8 s |
| 50 Mbit/s | none in 50 s | 6 to 7 s |
| 20 Mbit/s | none in 50 s | 18 s |
| 10 Mbit/s | none in 50 s | none in 50 s, or 37 s with `--failover-after 3` |

On loopback a value of 100 MB took 0.62 to 0.92 s before and 0.75 to 1.08 s after, on a busy machine. The gateway was not timed again.

## Wrong guesses, and what was not tried

One early run reported 856 lost commits. The checker had judged by a host that was down and behind, and the other two had them all. It now judges by the longest history, and still requires all hosts to be equal.

Not tried: real machines, a machine restored with its memory, clock errors, damaged frames, https for etcd, mixed releases, databases over 100 MB, or the peak rate.
Each cluster made 200 to 1,000 commits a second. With a member of etcd frozen together with the primary, a failover took 0.5 to 3.4 s.
