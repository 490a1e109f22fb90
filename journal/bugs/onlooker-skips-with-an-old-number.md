# An onlooker gave its snapshot an earlier commit's number

Found by the simulator, with `--onlookers --seeds 55100006439` at d293d8ff, and traced by a model. The code was the same in 0.9.0.

**How it showed.** A reader without write access was told that its database had been replaced. Before that, its snapshots had the right rows and a wrong point: the newest epoch's tag with the number 22, where that epoch ran from 23 to 26.

**Cause.** The database kept its log, and a recovery had checkpointed alone, so no record followed the horizon. The next generation's header named that horizon, and the disk failed to store it. The onlooker skipped there with the number that it had, and counted on the next record to correct that. But the header was evicted before it could be taken in.
A recovery has had a cure for this since it met the same state, and the onlooker had not.

**Fix.** When it skips, it takes the number from where the headers say that the last session ended, if that is not past the horizon.

**Test.** `Onlooker.NumbersItsSnapshotRightlyThoughTheHeaderThatItSkippedToVanishes` shows both symptoms without the fix. The fix moves the seed's steps, so its replay proves nothing.
