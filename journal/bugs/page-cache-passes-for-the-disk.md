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

**Fix.** A main file that is known to be stored has a label: an extended attribute that is made of its inode, its time of birth and its last session's tag. A closed file's also has its time of change, which no copier can set.
A crashed file's counts only if its times of change and of modification are equal, which `cp -a` spoils. A first opener that finds no fitting label compares all that is cached with the disk, and stores what the disk lacks.
A stamp in the header was rejected, since reading a copy would then change its bytes.

**Cost.** A few calls in each first open, first commit and close. After a copy, a restore, a rename, a `chmod` or a session of an earlier release, the first open reads the cached part of the file from the disk, while other opens wait.
With no extended attributes, every first open does. A system call filter may kill for `mincore`, so under one the whole file counts as cached.

**What failed.** At first it compared 64 MiB and dropped the rest from the cache. A tester, which is a model, found that this left a cold cache, and spared pages that an onlooker had mapped. So 0.7.1 ignored the rest unless the start differed.
It also compared on tmpfs, which has no disk but takes direct reads. That read each copy twice for nothing, and is now left out.

**What is left.** A copy that is put over its closed original within the clock tick of the close. And a copy of a session that then crashed, put over its original by plain `cp`: it has that label, that tag and times like a session's own (`record/crashed-copy-whose-failed-sync-was-ignored-takes-commits`).
To compare at every recovery would cure that, but each kill of the last process would then stop the database for as long as the disk needs to read the cache. Left to try: at a recovery, compare only the extents that `FIEMAP` calls unwritten.

**Tests.** `UnstoredCopy`, `UnstoredOwnCopy`, `Unstored.ACrashedFileThatIsPutBackWithItsAttributesIsStored` and `Unstored.TheFarEndOfALargeCopyIsStored`. None runs without extended attributes.
