# Bytes that only the page cache had passed for stored ones

**Found by** [the independent check of 0.6](../independent-check-of-0.6.md) and [its review](../review-of-0.6.md). Testers, which are models, then wrote
`record/commit-is-confirmed-on-a-copy-that-the-disk-lost` and `suspected/recovery-trusts-a-copy-that-the-disk-never-stored`.

**How it showed.** A disk failed to store what `cp` had written. Wharf confirmed a commit in the copy, which was damaged after the next mount.
And a block of one copy of the log stayed unstored through two crashes, so one bad byte in the other copy later cost 21 of 22 commits.

**Cause.** The kernel reports a failed write-back once, and then counts the pages as clean. A second sync succeeds, and reads find the right bytes.

**Fix.** A first opener always syncs the main file. If that fails, it compares the file with the disk by direct reads, and writes again each block that differs.
A recovery does the same for both copies of the log, whether or not a sync fails, since whoever heard of the failure may be dead. It syncs one copy before it writes to the other.

**What failed.** The first try dropped the log from the page cache before the replay. That discards a commit which only the cache has, when it could have been stored.

**Cost.** One more sync in a first open of a closed file, and one direct read of the live log in a recovery. Neither was timed.

**What is left.** If another program has synced the copy and ignored the error, the kernel tells Wharf nothing. Only reading the whole main file at each open could tell.

**Tests.** `Unstored.PagesOfACopyAreStoredBeforeACommitIsConfirmed` and `Unstored.ACopyOfTheLogIsMendedThoughAnotherProcessHeardOfTheFailure`.
