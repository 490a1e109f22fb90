# Copying a database to a standby

**The problem.** A new standby needs the primary's raw pages, and one that has fallen behind the kept log needs those that changed, while its readers stay attached. Either relay may
be killed at any time, and a large copy must not then start again. [standbys-relay.md](standbys-relay.md) has the timings.

Only the chosen side of each was built.

| question | chosen | the other way, and why not |
|---|---|---|
| Where a first copy goes | Straight into a new main file, by `WholeFile` | Through the log, like a later copy, would be one mechanism. But it writes each page three times, and the file would exist before it was whole. |
| Where a later copy goes | Into a spool, and then through the log | Straight through the log would keep new snapshots out for the whole transfer, and a standby whose primary died half-way could not be promoted. |
| Going on after the sender's death | A new snapshot, with the pages that have changed since the old one | Keeping the old snapshot needs a process that outlives the relay. |
| Finding what changed | Stamps, by a *landmark* that turns a commit into a local position | Comparing checksums needs no landmark, but both hosts then read everything. That is what happens when there is no landmark, except that the pages are sent too. |
| A parted history that is older than the kept log | The primary looks up the standby's last commit by its tag | The protocol alone compared only epochs, and a copy would have overwritten the standby's own commits. |

## Wrong guesses

- We tied landmarks to one epoch, since only one host writes an epoch. But a quorum drops a voter after 5 s, which begins an epoch. So all 91 copies of a long test sent every page. Landmarks now last as long as the relay,
  on standbys too. Only a primary that confirms alone saves them, since any other host's files may be replaced with a peer's between two relays, and the positions would then be wrong.
- A copy that was whole, and not yet installed when its relay died, asked for the part after its last. An idle primary began again at the same commit, which the standby took for a duplicate, for ever. Reading the code found that.

## Power cuts

A standby's disk lost its power 68 times at random, with the primary's relay killed now and then, through 12 copies. Its rows were checked after each cut, and never went back or were wrong. Only one cut fell inside an installation,
so a test now builds that state by hand. On a full disk the standby said so, kept its rows, and caught up once there was room.

## Four ways to miss pages

A copy is only as right as the sender's belief about what the standby has. A second reader, and the simulator once it ran the real relay, found four ways for that belief to be wrong.
The first three left a standby with wrong or damaged pages, in silence. Each has a test in `tests/cluster/copies_test.cpp`.

| what happened | the cure |
|---|---|
| The primary resumed a copy after the pages that the standby had. The standby then restarted, and went back to its last note, up to a second older. If the database was idle, the snapshot had the same commit, so the primary went on leaving those pages out | The primary checks each request against what it has counted on |
| The standby dropped a page that equalled its own, and then confirmed a commit of its tail that changed it | The copy begins again if the standby's confirmed commit moves |
| A lagging primary's files were put back beside its landmarks. One of those had a commit that the files held, but the position of a later session, which new commits then stayed below | A saved landmark is the very end of its commit's record. Not saving any was simpler, but a restart of the relay would then send 40 GB again |
| A request was answered twice, and the second answer came after the copy had been installed. It was refused as damaged, and the link was closed | A part says how many staged pages it counts on, and is passed over if they are gone |

The seeds 430023015 and 430059496 of commit 9c102f44 were none of these. The simulator's own stand-in relay named a snapshot by the request that began it. After a restart it answered
that request again from a newer snapshot, and the receiver rightly refused the mixture. The real relay names a snapshot by its commit.

## Erased rows in free pages

A copy brings no free page, so a standby that missed a compaction kept the erased rows in its own. Sending them would make every copy larger, and would miss pages that the primary has dropped.
So a standby's `compact` now fills its free pages with zeros in the main file, with no commit. That is safe for the reason that a first copy is: a page that leaves the free list is logged whole.
