# A replaced primary took its successor's place in the archive

**Found by** a tester, which is a model.

**How it showed.** A lagging primary whose clock was an hour ahead was replaced, and archived its last commit only after its successor had been lost. A plain restore then lacked all that the successor had confirmed.

**Cause.** Which history came later was decided by two hosts' dates. A primary that was cut off, and went on for longer than its successor, did the same with right clocks.

A second find had the same cause. After two forced promotions, the true primary stepped down for a dead one whose clock had given it a higher epoch, and its note of that made restores pass over its history.

**Fix.** Only descent orders two reigns: one has replaced another if its history has a commit of that one. A yield counts only for such a successor, and the replaced history does not take that one's place. So the restore asks for a point.

**A wrong first fix** compared the reigns' numbers. But those come from clocks too, and it would have kept a dead history among the latest for good. A second let the replaced history count again once all of it came later, and a tester reached that through a gap. It now takes a new promotion.
The next tester found that a successor which had left its cluster, or whose archive began after its promotion, did not count. So a higher number now protects a history too, though it still passes over none.

**Cost.** After forced promotions of hosts that never shared an epoch, a yield no longer settles which is the latest. Plain restores are then refused until pruning has passed the older history, and `--until` works meanwhile.

**Left.** Of two primaries that were both promoted from one history, neither has replaced the other, so their dates still decide. A wrong one matters only if the earlier archives after the later one's last round.

**Test.** `ClusterArchive.TakesNoReplacedPrimaryForItsSuccessorsSuccessor`.
