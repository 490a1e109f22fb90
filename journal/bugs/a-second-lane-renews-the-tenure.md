# A large transaction publishes trees that a failover has undone

**Found by** the simulator, with `--focus quorum --seeds 9210000363` at commit f6b4d239. It was one run of about 5,400 under that focus.

**How it showed.** A bulk load was paused just after it had ordered its tree. Its host lost the lead, took others' commits, and led again. The load then published the tree, whose pages were no longer its own.
Every host then had a damaged database: "it is not part of a tree", or "it has two owners".

**Cause.** Work that spans commits keeps its tenure in its lane. To validate its reads, `Workspace::advance` takes a second lane and goes on with that, and a new lane has the present tenure.
So any bulk load, and any large transaction that had read a key, could pass the gate after such a pause.

**Fix.** `Workspace::second_lane` gives the new lane the transaction's tenure, at all four places that take one.

**The same kind, found by reading.** `checkpoint` and `backup` saw that their host led, and only then took a lane. A standby keeps its tenure as it becomes the primary, so with a failover in between and another later, they could free a tree that had only looked abandoned from the standby.
`Cleanup::find_garbage` now gives `not_primary` for what it finds on a standby, as the next commit usually did.

**Tests.** Both of `WorkThroughTwoFailovers` leave a damaged database without the fix. `Nodes.APrimaryFreesNothingThatItTookForGarbageAsAStandby` fails without the second, but shows only the rule and no damage.
The focus `quorum` now aims faults at those two steps too. With only those aims in a quarter of its seeds it caught the old behaviour at seed 400, but beside the others not within 700, so that is no planted bug.

**Cost.** None that was measured. A process of an older release still has the bug, even beside new ones.
