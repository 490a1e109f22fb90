# A damaged last flush passed for a torn one

The script was `admitted/last-flush-damaged-just-before-a-crash`, which a model made from a limit that the documents admitted.

**How it showed.** The machine stopped just after a commit, and one byte of that commit went bad. The database opened without it, and said nothing.

**Cause.** Only a later record, `db-shm` or the main file's note showed that a flush had been whole. A power cut takes the second, and the note is up to two seconds late.

**Why it had stayed open.** One sync cannot prove itself: a disk may store any of its sectors, so a witness can be there beside a torn record. That much holds. But a second sync can, and the only thing against it was speed.

**Fix.** No record reaches a segment's last 8 bytes. After its sync a flusher writes there how far it got, and syncs again before it raises *durable*. Recovery then refuses a log that ends sooner, and salvage reports it.
The row itself has one copy, and is not saved. Earlier releases ignore those bytes, so the format is the same.

- The note could not serve: one that is ahead of *durable* ends the session in 0.2.1 to 0.2.3, and its sync would wait for a checkpoint's writes.
- A padding record would share a block with the commit, or cost a block of log for each flush.
- A trailer that cannot be written fails nothing, or one bad block would stop every commit in its segment.
- The first build hid a log that had been cut short, since the trailer gave the file its length back (`LostLog.*` caught that). So the flusher looks at the length first, and reads its records back afterwards.

**Cost.** Two syncs and two writes for each flush, where there was one. On a crowded machine, `wharf-bench gateway --gb 0.1 --sync-ms 1` made about 5,700 commits a second before, and 2,900 to 4,100 after (two runs each).
A plain copy of a live log is now refused more often, since its trailer is copied last.

**Left** (`admitted/last-flush-and-trailer-damaged-just-before-a-crash`). Within two seconds of a crash, the loss is still silent if the trailer is damaged too, or if the whole log is swapped for an older copy. So it is if an earlier release made the flush or
the recovery, or if a flusher that had been paused wrote an older trailer. Any number of witnesses can be lost together.

**Tests.** `LogDamage.ToTheLastFlushIsRefusedAtOnceWithoutTheSharedFile`, `AFlushWithNoTrailerCountsAsTorn` and `ATrailerHidesNoCut`, and the planted bug `trailer_shares_the_sync`. Two older tests remove `db-shm` so that nothing vouches for a flush,
and now wipe its trailer too: `Idle.DamageToTheLastCommitIsReportedWithoutTheSharedFile` and `PagerTest.RecoveryKeepsNoSegmentForAGenerationWhoseHeaderVanishesAsItReads`.
