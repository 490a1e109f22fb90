# A pruned time gave later rows after the clock had been far behind

**Found by** a tester, which is a model, before release 0.7.2.

**How it showed.** A commit and a base were made with the clock 30 days back. After a quiet weekend the archive was pruned to a day. A restore to a pruned time gave that commit. 0.7.1 does the same.

**Cause.** Only earlier commits show that a date is too early, and pruning removed them.

**Fix.** Pruning does not make such a base the oldest. It keeps the one before, and the log between.

**Test.** `ClockThatIsBehind.StillShowsAfterAPruning`, seen to fail without the fix.

**Cost.** Those objects stay until a base with a sound date has left the period.

An idle database's bases all have its last commit's date, so erased rows stay that long too, even with `--keep 0s`: `archive/erased-rows-stay-after-a-large-step-back`.

## Open: an error of under a day

A [noted step](time-after-a-step-back-gave-the-first-reading.md) refuses the times that the clock skips when it is put right. If it stays back, a pruned time that came twice gives its second moment: `archive/pruned-time-after-a-small-step-gives-later-rows`.

**What failed.** In acd1882a, pruning kept the base before for an error of any size. A tester, which is a model, then put the clock back by 2 s just before erasing a row, and no pruning removed that row.
Such steps are common, so the margin of a day is back. `ClockThatIsBehind.ByAnHourLetsTheLogBeforeTheLastBaseGo` was seen to fail without it.

**Left to try.** Store with a base the time from which it may answer, so that nothing older need stay. That would cure both, and changes the format.

**A test that failed now and then.** The fixture dates its last commit 10 ms after a real one, so `PrunesWhatSeemsFarAheadOnlyOnceThePeriodHasPassed` pruned before that date in 9 of 750 runs. It now waits for it, and passed 1,500 times.
