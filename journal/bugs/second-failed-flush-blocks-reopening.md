# Two failed flushes and a kill kept a database from opening

Found by a tester, which is a model.

**How it showed.** The disk refused writes twice, and the program was killed. Once the log's pages had been evicted, every open gave `io`, though no acknowledged commit lay in a bad block.

**Cause.** The first failure pads the log to the end of a block, so the second commit began in a block that had never been written. When such a write fails, ext4 leaves the block with no place
on the disk, and fails its reads until the next mount. Recovery refuses an end that it cannot read, since that may be a commit.

**Fix.** It asks the file system (`File::was_never_stored`). A block that `FIEMAP` calls *delayed* was never part of a sync that succeeded, so it counts as zeros, as it would after a remount.
Only ext4 is asked: one that copies on write calls a block delayed while its older bytes are stored. Salvage and the judging of a spent log read through the same call.

**What was rejected.** `db-shm` says that nothing there was durable, but it says the same once a power cut has made it stale. Padding into the next block would cure only this order of events.

**Cost.** None unless a read fails.

**Left.** A stored block at the log's end that has become unreadable still refuses the open, and must: it may hold the last commits.

**Test.** `FailingDisk.TwoFailedFlushesAndACrashDoNotKeepItFromOpening`, on a real ext4. It shows the bug only on a kernel that fails those reads.

## A failed first flush

Another tester, also a model, found that one failed `put` on a full thin volume kept a closed database from opening. The block that was never stored was the log's first, and the readers of segment headers did not ask about it.
They now do, and so does the test for a blank log (`read_what_was_stored`). A failure with no such block stays an error. It costs nothing unless a read fails. The test is `FailingDisk.AFailedFirstFlushDoesNotKeepItFromOpening`.

**Left** (`core/failed-flushes-block-opening-on-an-overlay`, from the same tester). An overlay hides which file system lies beneath it. If that copies on write, a delayed block can have acknowledged commits stored, so it cannot count as zeros.
With blocks of 1 KiB, one delayed block makes its whole page unreadable, stored bytes included. That has no script, and no attempt.
