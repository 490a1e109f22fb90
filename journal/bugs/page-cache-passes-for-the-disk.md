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

**Fix.** A main file that is known to be stored has a label, which is an extended attribute. One half is made of its inode and time of birth, and the other also of its last session's tag.
A first opener that finds no label, or another file's, compares all that is cached with the disk, and stores what the disk lacks. The file's own label with another tag may come from a copy over it, but also from a kill between
the header's change and the label's. So then it compares the first 64 MiB, and the rest only if they differ. A label of 0.7.1 that fitted still does.
A stamp in the header was rejected, since reading a copy would then change its bytes.

**Cost.** Three calls in each first open, and two in a session's first commit. The first open of a new copy, a restored file or one that has never had a label reads its cached part from the disk, while other opens wait.
So does that of a file whose label of 0.7.1 is out of date. That took 1.3 s for 2 GB, and no timeout ends it. A system call filter may kill for `mincore`, so under one the whole file counts as cached.

**What failed.** At first it compared 64 MiB and dropped the rest from the cache. A tester, which is a model, found that this left a cold cache, and spared pages that an onlooker had mapped. So 0.7.1 ignored the rest unless the start differed.
It also compared on tmpfs, which has no disk but takes direct reads. That read each copy twice for nothing, and is now left out.

To notice a copy over its original, a closed file's label was given its time of change, and a file that can have no label was compared at every first open. Both were undone before a release, for what another such tester found:

- The header and the label change apart. So 8 to 24% of opens beside a close, and 20 to 55% of those after a short-lived writer was killed, read the whole file.
- A reader's close labelled whatever time it found, and so vouched for a copy that the disk lacked.
- With no extended attributes and a call filter, every first open of 2 GB took 2.8 s.

**What is left.** A copy over an existing database, if the label still fits, as after `cp` over its original, or if the failure spares the first 64 MiB (`record/copy-whose-failed-sync-was-ignored-takes-commits`).
And a file system with no extended attributes (`record/unstored-copy-with-no-attributes-takes-commits`). Left to try: at every first open, compare only the extents that `FIEMAP` calls unwritten.

**Tests.** `UnstoredCopy` and `Unstored.TheFarEndOfALargeCopyIsStored`. For the cost, `Unstored.AFileThatOnlySessionsHaveWrittenIsNotReadWhole` and the two that follow it.
