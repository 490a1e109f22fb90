# A standby that has forgotten: old disks, empty disks and restored machines

**The problem.** A commit is confirmed on a and b. b comes back with a disk from a moment earlier, a dies, and b and c elect
a primary without the commit. The first design stored each node's position in etcd once a second, and so missed any shorter
rollback. Its model took noticing for granted. We changed the model (`tests/cluster/model/failover.pml`) so that an image of
a node is taken at any step and put back at any later one, with or without its memory, and nobody is told.

## Disks

| option | result |
|---|---|
| Trust a disk that looks whole | Loses a commit: `OLD_DISK_VOTES` after 63,000 states, `EMPTY_DISK_VOTES` after 38,000. |
| Store each acknowledgement in etcd, or wait for all three hosts | Not built. It puts etcd, or the slowest standby, on every commit's path. |
| A restarted node counts once it holds the current epoch's first commit | Loses a commit: `SURE_TOO_SOON`, 193,000 states. It first seemed to hold, because we searched with only one commit. |
| It counts once it holds all that the primary had at some moment after the restart. Until then, elections wait for every voter | Holds. Chosen. |

The rule removed two mechanisms. An empty disk is only a very old one, so there are no disk ids, and voters are names. Every
session reads etcd's epoch before it does anything, so the promise is not stored, and an election needs no sync for it.

**The price** is that one dead host and one restart stop a cluster of three, where Raft, which trusts disks, goes on. So the
primary drops a voter that has been away for 5 s, if the quorum stays as large. Two of two is then as available as two of three,
because the third could only come back unsure. Inside those 5 s, the operator must vouch for a disk. We guessed that one word from
the operator would do. A test showed that it takes two: the restart also cuts the other survivor's last link.

## Memory

A machine that is restored with its memory starts no new session, so the rule above never applies. To b and c, that run looks the
same as one in which b was paused and never got the commit, and there they must elect. So something outside the protocol must differ.

| option | result |
|---|---|
| Ignore it | Loses a commit: `GHOST_VOTES` after 697,000 states, `GHOST_SPEAKS` after 376,000. |
| Ask the hypervisor for a generation number | Not built. It would protect only hosts that offer one. |
| Require one more report than a majority | Not built. Three hosts could never fail over. |
| Use the connections, which do not survive a restore. A report or a new link needs an echo on an older link | Holds. Chosen. It costs one round trip in an election, and nothing in a commit. |

That was not enough, in three ways.

1. A restored primary cannot send, but its workers go on, and give old numbers to new commits. Its log then looks like the
   longest of its epoch (`MATCH_WITHOUT_DIGEST`, 6.3 million states; `GHOST_TAIL_WINS`, 7.0 million). So a point has a chained
   digest, which also does the work of a random tag on each epoch, and the last primary yields to any report that it does not extend.
2. Our first code let a restored node read in etcd that its own session had been named primary, and lead with the older log. The
   model had no such step. The simulator found it in 2 of its first 2,500 seeds. Taking office now needs the echo too.
3. We guessed that one node could forget as soon as the last had caught up. The model refuted it after 12.6 million states: a primary's
   image remembers an acknowledgement that the standby has since forgotten, and confirms on it when restored. We saw no cure short
   of a second round trip in every commit. So this is a stated limit: a restored machine counts as forgetful from its image on.

## The searches that hold

| epochs | commits | losses | also | millions of states |
|--:|--:|---|---|--:|
| 4 | 1 | none | | 5.2 |
| 3 | 2 | none | changing voters | 11.2 |
| 3 | 2 | one disk | | 37.5 |
| 3 | 1 | one disk | changing voters | 14.0 |
| 2 | 2 | two disks in turn | changing voters | 11.1 |
| 2 | 2 | one disk | a fresh reader | 17.2 |
| 3 | 1 | one restore | | 34.4 |
| 2 | 2 | one restore | changing voters | 15.9 |
| 2 | 2 | two restores in turn | | 23.0 |
| 2 | 2 | one restore | a waiting writer | 18.4 |
| 2 | 1 | one restore | a fresh reader | 6.3 |

The last, with two commits, passed 3.5 GB before it finished, and had found nothing. All keep only a hash of each state.
No real virtual machine was restored: that its links are dead is reasoned from TCP and the link's timeout.
