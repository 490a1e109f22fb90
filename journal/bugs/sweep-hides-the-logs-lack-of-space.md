# On a full disk, an overwrite beside a sweep could be refused

**Found by** `SmallDisk.TakesOverwritesAfterSessionsThatWereRefusedAndDied`, which failed in 6 of 108 runs with `cannot reserve space`. A fixer, which is a model, traced it.

**Cause.** A refused commit asked a shared flag whether it was the log that lacked space. A sweep that got a segment of the reserve meanwhile cleared that flag.
The commit then took the refusal for the main file's, and gave up, though the log had room again or could have had the spare.

**Fix.** The refusal itself says that it is the log's (`LogLacksSpace`). Whether a sweep is still needed is asked of the log afresh.

**Cost.** One more failed allocation for such a refusal.

**Test.** `SmallDisk.TakesAnOverwriteThoughAnotherHasFoundRoomInTheLogSinceItsRefusal`.
