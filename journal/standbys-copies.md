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
so a test now builds that state by hand. On a full disk the standby said so, kept its rows, and caught up once there was room. The receiver's own files are not in the simulator, and have no planted bug.
