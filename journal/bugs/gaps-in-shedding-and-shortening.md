# Gaps in shedding free pages, and in the last close's truncate

**Found by** a tester, which is a model, in trying to break [those fixes](compact-refuses-a-full-disk.md). The last two rows came from reading. None lost a commit.

| how it showed | cause | fix | test |
|---|---|---|---|
| A restored file with 90 MiB of free pages could not be written or compacted | It had no block for the first root | A restore or an upgrade allocates room for one. A shed also frees as much as the missing reserve will take | `SmallDiskThatIsFull.GetsThatRoomFromARestoredFile` |
| Of eight workers, two to four got `no_space` while one made room | An opener that could not shed gave up | It waits, within its timeout, and opens again | `SmallDiskThatIsFull.LetsAnOpenerWaitForAnotherWhoIsMakingRoom` |
| Workers that closed together left a compacted file long | Each closer took the other for a user | Only the holder of the header's turn shortens. If a user put it off and has gone, it tries again | `Compact.TheLastCloserShortensTheFileOnceAPassingUserHasGone` |
| With room for the index but not the log, the open shed nothing and commits failed | The log was allocated by the first commit | With under 32 MiB left, a first opener allocates it. That costs each such opener one `statfs` | `SmallDiskThatIsFull.GetsRoomForTheLogTooIfTheIndexFits` |
| After a shed, a compaction left 45 MiB for 5 MiB of rows | The lowest groups went, which are those that rows move into | The highest go | `SmallDiskThatIsFull.GetsThatRoomFromARestoredFile` |

A file that an earlier release restored still lacks that room until its first commit, and so needs some free space on the disk. It could write over a group of free pages instead, but a crash then would leave a root that leads to wrong bytes.

A tester also saw `compact` give `outcome_unknown` twice on a full XFS. It changes no row, but on a nearly full disk it waits for a flush of its own, and passed on that wait's error. It now gives `io` or `busy`
(`SmallDisk.DoesNotHaveACompactionCallItsOutcomeUnknown`). Why that wait failed is not known: six runs on a full XFS did not show it again.
