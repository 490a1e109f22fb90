# A clock that was set far back pruned the true period

**Found by** a tester, which is a model, on release 0.7.1.

**How it showed.** A host with `--archive-keep 7d` started with its clock 30 days back, committed and pruned. Every earlier base and log object went. Once the clock was right, a restore to one of those times gave later rows.

**Cause.** Pruning took any time over a day ahead for a wrong one, unless the archive ended with such a time. And the last commit under the wrong clock seemed to have stayed the last for those 30 days.

**Fix.**

- An object that is far ahead goes only once an object with a later serial has left the period. That much time has then passed, whichever clock was wrong. No commit after a recent one counts as old.
- A restore refuses a time if an ancestor of its commit is dated within that commit's span, over a day after its start.
- An archiver that sees the clock fall far, to before the last commit, dates that commit by its old reach, so that an idle time counts as recent too.

**Tests.** `ClockThatIsBehind.*` and `Archive.KeepsAnIdleTimeFromBeforeTheClockWasSetFarBack`, all seen to fail without the fix.

**Cost.** After a clock was far ahead, its objects stay for one period, where they used to go at once.

**Later.** A leap forward is [told from a time with no archiver](clock-that-was-ahead-pruned-early.md) by the uptime.
