# A time just after the clock had stepped back gave only its first reading

**Found by** a tester, which is a model, on release 0.7.1.

**How it showed.** The clock stepped back 5 s, and the next commit came 2 s later. A restore to a time in between was not refused, and lacked a commit that had returned.

**Cause.** The last commit before the step answers only from its own time on.

**What failed.** In ec9320b5, an archiver that saw the fall dated that commit anew, by the time that the clock had fallen to. That cured the script, and was undone.
The next tester set the clock an hour back for one idle second. The commit then claimed the whole hour, so a restore to a pruned time gave later rows, and sound times were refused.

**Fix.** No date is changed. Archivers store readings of the date and the uptime, which show each step of over a second. A restore refuses a time that really came again, if its commit was no longer the last by then.
That also covers the times after a commit that was dated ahead. It refuses a time that a step forward skipped, if its commit may have been dated that much too early.

**Tests.** `NotedClock.Puts*`, and `NotedByAnArchiver.AStepBack*`, which was seen to fail without the fix. The tester's script with the idle second still passes.

**Roles.** Another tester, also a model, found two faults in that before its release. A standby's step was taken to lie just before its next promotion, so sound times were refused.
And a promoted standby was taken to have shown all times since its boot, which undid a refusal. Now a reading is stored on both sides of a change of role, only a writer's steps count, and a clock vouches only for times since it became a writer's.
`NotedClock.PutsNothingInDoubtByAStepOnAStandby` and `PutsSkippedTimesInDoubtAfterAFailoverToo` were seen to fail without that.

**Cost.** A step puts at most twice its own size in doubt. A paused virtual machine looks like a step forward, so the times of its pause can be refused.

**Left.** Readings show nothing of a step across a restart, or of one that is taken back before an archiver runs. The dates are then just those of a right clock, so no restore could tell.
If no archiver ran, or it was paused or could not reach its place, they show a step's size but not its moment. It is taken to be recent, since otherwise a correction of seconds would put a whole day without an archiver in doubt.
A cure would need the uptime in each record of the log, which is a new format. For a place that is out of reach, it would do to read the clock apart from the rounds and queue the readings. That was not tried.

**Scripts.** `archive/time-that-came-twice-unseen-gives-the-first`, `archive/step-beside-a-paused-archiver-gives-the-first` and `archive/commit-dated-early-unseen-gives-later-rows`.

**Found later, and open.** A third tester, also a model, showed three more cases just before the release. No cure was tried: each changes which times are refused, and no tester was left to check it.

- `archive/standby-on-the-same-machine-hides-a-step`, which 0.7.2 has too. A primary and a standby on one kernel have one boot's id, so their readings interleave. `add_runs` starts a new run after each of the standby's, and sees no step.
  The script shows a step forward. By the code, steps back are missed too, and alternating readings are never thinned. A cure would store which archiver took a reading.
- `archive/leap-while-the-archiver-is-down-gives-later-rows`, which 0.7.2 has too. An unseen step forward is also taken to be recent, so the times that it really skipped are not in doubt. Readings before and after it are not enough.
- `archive/old-step-refuses-a-restored-databases-times`, which this fix caused. `is_in_doubt` compares the numbers of commits of different histories. A cure would put the commit's tag in the reading, or end a run where the number falls.
