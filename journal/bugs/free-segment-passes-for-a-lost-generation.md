# A free segment passed for a lost generation

Found by the simulator, first in [a wide search](../search-of-0.9.0.md), and then by seed 218 of `evicted-repair` once other changes had moved its steps.

**How it showed.** An open gave `corrupt`, though no commit was affected.

**Cause.** A free segment's first sector went bad in one copy. The disk failed to store the zeros that replaced it, and a recovery read those from the page cache, so it wrote no end mark. When the other copy went bad too, the segment looked like a generation whose opening was lost.

**Fix.** A recovery compares the start of every segment that it does not need with the disk, stores what the disk lacks, and then reads it again, since it may have been evicted meanwhile.

**Cost.** Two direct reads for each free segment, at each recovery.

**Test.** `Unstored.TheStartOfAFreeSegmentIsStoredByARecovery` fails without the fix.
