# A user's refused erase gave the spare away

**Found by** a tester, which is a model. ext4 was full for users, and root had written 20 MB into its own reserve. The owner's erase gave `no_space` and cost the file 10 MB. Once the disk was wholly full, root could not erase either.

**Cause.** The spare was freed for the log, but freed blocks first repay root's reserve.

**Fix.** A user other than root frees the lower half, and the rest only if it gets a block back. Each try frees the same half, so retries cost nothing more.

**Cost.** One more sync as the spare is lent. If root's debt is between half the spare and all that used to be freed, a user's erase that once passed by luck is refused.
While a lender is paused at that first call, others get only that half.

**Test.** `FullDisk.TakesRootsEraseAfterTheOwnersHaveOnlyRepaidRootsReserve`. The simulator takes the path by `room.lends_on_trial`. Quotas were not tried, since the kernel had no quota formats.

**Still open:** `storage/owner-cannot-erase-in-roots-reserve`. The owner gets no new block at all, and a commit needs a log. A cure must keep a closed database's log, or put a log inside the main file. Neither was tried.
