# Pruning harmed archivers, restores and erasures

**Found by** an independent tester (a model). The removed partial file was found while fixing the first.

| how it showed | cause | fix | test |
|---|---|---|---|
| A stopping archiver exited with 5, without its last commits | A pruning removed the empty folder that the archiver had just seen. One with a fast clock could remove its partial file | `Folder::put` begins again | `Archive.InAFolderAWriteOutlasts…` |
| Erased rows outlived `prune --keep 0s`, in silence | A paused archiver's object began before the new base, and ended after it | Pruning rewrites such an object from the base on. A restore that misses an object lists again | `PruningAnObjectThatReachesPastTheBase.*` |
| A pruner with a fast clock broke a running restore | Holds lapsed by dates | A hold carries its holder's uptime and the odometer | `SetClock.OfAPrunerNeither…` |
| An idle moment of the period was lost | A base was dated later than the commit that it stood for | It is dated as the head is | `Pruning.KeepsAnIdleMoment…` |
| The status vouched for a database that had been replaced | It named no database | It has the database's id | `Archive.StatusVouchesFor…` |

Each test was seen to fail without its fix. The first row fits the archive that once ended early near a pruning, in one run of 500, but that run left no record to prove it.

**Cost.** A pruning may read and write one log object for each base that it keeps as the oldest. Each renewal of a hold reads the head.

**Left.** An encrypted object cannot be cut without the private key, so the pruning says that it stays. It goes with its base.
Where the pruner and the holder are in different boots, a hold still lapses early if the date and the odometer both leap.

**Changed test.** `Listing.ShowsNoDamageOrGapBesideASlowPruning` replayed only a pruning's removals, and now replays its write too.
