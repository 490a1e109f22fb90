# A drop that was still queued made no room on a full disk

**Found by** `SmallDisk.WithNoRoomToMergeALargeTransactionTakesCheckpointsAndDrops`, which failed once under TSan on an overloaded machine. A put just after the drop of a large table gave `no_space`. The code was the same in 0.9.0.

**Cause.** The drop was published behind another large transaction, and a call gives others' work only half of its timeout. Once that had passed, the drop returned with its table's pages still in use. The next commit freed garbage for its room, but a queued drop is not garbage yet.
A pause of 6 s in that drain repeats it.

**Fix.** A small commit that is refused room drains, frees what that leaves, and tries again (`Cleanup::drain_for_room`). A large one cannot start again, so it does that first if the disk has lately been full, or has less room than it may need.
To drain without freeing was tried first, and the put was still refused.

In 0.9.1 that left out exclusive transactions, for fear of losing their snapshot, and a large transaction that was its session's first, since no refusal had yet marked the disk as full.
An exclusive transaction has no reads of keys to compare, so it now takes a new snapshot after the drain.

**Test.** `Kinds/ADropThatIsStillQueued.MakesRoomForTheNextCommit`, for small, large and exclusive commits, and for a session's first.
