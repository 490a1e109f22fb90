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

## A second check, for 0.5.0

Another person who had written none of the code aimed the same checker at what was new, and read the spare's code. **That found one loss and one stale answer, which are both fixed.**
Each host now also had a reader without write access.

| the find | what was done |
|---|---|
| **A loss, with two primaries.** A standby was replaced under its name, while the old machine still reached the primary's spare, but not etcd. The primary's relay was then paused, and cut off from the others. They elected, and the spare went on confirming with the old machine. Two runs of two lost 1,767 and 1,940 commits | f966ee189: a commission names each voter's session, and the relay ends its spare before it sends anything to a newer one. Five runs of five then lost nothing |
| **A stale answer.** On files from before the quorum, a read-only handle with local reads skipped the quorum file. Its snapshot of the latest commit was old, and `holds` denied a confirmed commit | Both calls now make that check |
| A former primary cannot take back a commit that changed a page which is damaged there, so its relay ends at every start. Both runs that met this then stopped for good, since their other faults made the election wait for that host | A known issue. The checker now gives that host an empty folder, though the last run never needed to |
| A host that replaces another starves, while the old one reaches the primary but not etcd | A known issue |
| A spare that is paused before its `exec` keeps its dead relay's lock | A known issue |
| A spare ends if a pause interrupts its greeting, and the next starts only after 10 s. A relay of 0.4.0 refuses a spare for its name. An onlooker's `snapshot_expired` blames a limit or the disk | Nothing, but the guide names the second |

The loss was found by reading, and then given a fault of its own. No random run had two machines with one name, and the protocol's simulator has none.
To tell the spare of the new session would not have been enough, since it can be paused before it reads that. The price is a new spare whenever a voter's relay restarts.
The relay waits for the old one to die, and that was not timed.

### The last run

It ran c9b95d932 on fifteen quorums, seven at a time, for nine minutes. There were **1,485 failovers, 878,336 confirmed commits and about 230,000 fresh reads, with no violation.**
Up to 473 of the failovers were planned switches. The load had 2,498 large transactions, 1,706 bulk loads, 667 compactions and 157,775 snapshots by onlookers.
Every host passed `check` in the end. Earlier runs had 452 failovers at 25430d786, and 774 with the first fix.

| fault | times |
|---|---|
| a host killed; its relay killed or ended; its spare; some workers; all hosts | 309; 340; 33; 49; 4 |
| a host paused; its relay; its spare; both, through up to three elections; each in quick turns | 171; 359; 28; 218; 100 |
| a spare cut off while it stood in; one woken after its relay's death | 146; 12 |
| a host cut off; in one direction; single links | 550; 173; 12 |
| a power cut, of one, two or three hosts | 120 |
| an old disk; an empty one; either, while the other holders are away; files from before the quorum | 77; 8; 27; 50 |
| a fault during a copy, of 216 copies; a byte of one host's main file overwritten | 19; 1,803 |
| a full disk; etcd killed or paused; a rolling upgrade from 0.4.0 | 11; 49; 1, and 2 earlier |

The checker can fail. It reported 977 lost commits after a forced promotion, and 163 when the quorum file was deleted too. It caught a spare that was changed to release readers by itself,
and one that confirmed by itself. **It missed `spare_outlasts_epoch` in 38 failovers,** so only the simulator guards that rule.

### Two puzzles from the spare's own run

- **Two bulk loads gave `not_found`.** With two loaders, one drops the table that the other has just made. The checker now records such drops in the database, and they account for every such failure since.
- **Processes of two clusters got SIGHUP at one instant.** On the test's machine, stopped processes get that when the shell command which left them in the background ends.
  A script with no Wharf in it showed the same. The spare makes no process group, and sends no signal.

Not tried: real machines, a machine restored with its memory, clock errors, damaged frames, https, several members of etcd, a downgrade, the archive beside a cluster, databases over 100 MB, the peak rate, or sanitizers.
