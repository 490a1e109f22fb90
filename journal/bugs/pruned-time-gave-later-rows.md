# A pruned time gave later rows after the clock had been far behind

**Found by** a tester, which is a model, before release 0.7.2.

**How it showed.** A commit and a base were made with the clock 30 days back. After a quiet weekend the archive was pruned to a day. A restore to a pruned time gave that commit. 0.7.1 does the same.

**Cause.** Only earlier commits show that a date is too early, and pruning removed them.

**Fix.** Pruning does not make such a base the oldest. It keeps the one before, and the log between.

**Test.** `ClockThatIsBehind.StillShowsAfterAPruning`, seen to fail without the fix.

**Cost.** Those objects stay until a base with a sound date has left the period.

**Left.** An error of under a day still does this, in 0.7.1 too: `archive/pruned-time-after-a-small-step-gives-later-rows`. No fix was tried for that.
By reading, a clock that stays behind for longer than the period still prunes that evidence.
