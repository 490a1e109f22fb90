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

**Tests.** `Unstored.PagesOfACopyAreStoredBeforeACommitIsConfirmed` and `Unstored.ACopyOfTheLogIsMendedThoughAnotherProcessHeardOfTheFailure`.

## When another program has taken the error

The kernel then tells Wharf nothing, as `record/copy-whose-failed-sync-was-ignored-takes-commits` showed.

**Fix.** A main file that is known to be stored has a label: an extended attribute that is made of its inode, its time of birth and its last session's tag. A first opener that finds another label
compares the first 64 MiB with the disk. If they differ, it stores all that the disk lacks. Always to compare all would hold up other openers for minutes.
A stamp in the header was rejected, since reading a copy would then change its bytes.

**Cost.** Three calls in each first open, and two in a session's first commit. After a copy, a restore or a session of an earlier release, the first open reads up to 64 MiB.

**What failed.** At first it dropped the rest from the cache, so that no commit could rest on unstored bytes. A tester, which is a model, found that every upgrade paid for that, with 0.73 s for 2 GB and a cold cache. Nor did it drop pages that an onlooker had mapped.

**What is left.** A file system with no extended attributes. A failure that spares a copy's first 64 MiB. And a copy that is written over a file whose label still fits, as by `cp -a` over its original, or by a second `cp` over a copy that was only read.

**Test.** `UnstoredCopy.IsStoredThoughAnotherProgramHeardOfTheFailure`.
