# A pruned time gave later rows after the clock had been far behind

**Found by** a tester, which is a model, before release 0.7.2.

**How it showed.** A commit and a base were made with the clock 30 days back. After a quiet weekend the archive was pruned to a day. A restore to a pruned time gave that commit. 0.7.1 does the same.

**Cause.** Only earlier commits show that a date is too early, and pruning removed them.

**Fix.** Pruning does not make such a base the oldest. It keeps the one before, and the log between.

**Test.** `ClockThatIsBehind.StillShowsAfterAPruning`, seen to fail without the fix.

**Cost.** Those objects stay until a base with a sound date has left the period.

## An error of under a day

**Fix.** Pruning keeps the base before for an error of any size. If the clock stays behind for longer than the period, the [noted step](time-after-a-step-back-gave-the-first-reading.md) still refuses the times that it skips when it is put right.

**Test.** `ClockThatIsBehind.ByAnHourStillShowsAfterAPruning`, seen to fail without the fix. That fixture had dated its base a second before its own first commit, by accident, and now gives both one time. No expectation changed.
