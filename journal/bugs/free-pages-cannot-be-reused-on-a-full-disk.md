# A full disk stayed full with nine tenths of its pages free

**Found by** a tester (a model): `core/free-pages-cannot-be-reused-on-a-full-disk` and `core/failed-load-cannot-be-compacted-away`. After a load or a large
transaction had filled the disk, inserts and `compact` gave `no_space` for good.

**Cause.** A load reserves page numbers ahead, and a page gets its room only when it is created. So the free list held pages with no room behind them, in *gaps* of empty groups.

- The best fit was such a page each time, so commits never came to the stored ones. Compaction put a list page there.
- Below a wide gap, each group that a commit created a page in was taken for new, so even a stored page needed more room. Each refusal added to the count.
- A narrow gap was taken to have room. So was any gap after a crash, since a recovery counts a group for each whole page in the log. Commits could then take what no checkpoint could store.

**Fix.** The map and the log's index say exactly whether a group has pages (`PageBuilder::has_group_of`), and only one that has none is counted. The rule for narrow gaps is gone.
Once a commit has been refused, the free list hands out pages in gaps last, and makes no list page of one. No stored byte changes, so files that 0.2.0 left in this state recover too.
It costs a look at the map for each commit that lengthens the file, or that creates a page while there is a gap.

**Not chosen.** Giving a reservation its room at once would allocate up to half as much again as a load needs. A session would forget that room, and stored files have gaps already.
Taking the lowest free run fails when stored pages lie above a gap.

**Left.** A compaction plans as if a gap below its ceiling had room. On a full disk it then stops moving, and gives back only the free pages at the end. A large transaction that was lent a gap before anyone had been refused fails once.

**Tests.** `SmallDisk.ThatIsFullReusesTheFreePagesThatItStores`, `ThatALoadHasFilledGetsItsSpaceBack`, `ThatIsFullIsCompactedThoughAGapLiesAmongItsRows` and `ThatIsFullAfterACrashTakesOnlyWhatItCanCheckpoint`, and the simulator's `gaps-on-full-disk`.
