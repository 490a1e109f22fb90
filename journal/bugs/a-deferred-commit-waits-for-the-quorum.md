# A deferred commit waited for the quorum

**The symptom.** `Copies.MissNoPageThatTheStandbyChangesByConfirmingItsTailMeanwhile` failed a full run with `outcome_unknown`. Repeated under load, it hung in 15 of about 1,850 runs, each time with the same stack.

**The cause.** A deferred commit that is more than a segment ahead of the disk must wait for the disk, or a crash could give its position out again. It did so by becoming an ordinary commit, which on a quorum's primary also waits for the voters. The test confirms only after its last commit, so it waited until the timeout. The manual promises a wait for the disk alone.

**The fix.** Such a commit waits for its own host's flush, and is then deferred like any other. The test is unchanged, and passed 916 of 916 runs.

**What failed** was to bring the case about by holding or slowing the background flush. One handle runs out of staging room first, and several meet the throttle. So it is now an unusual path that a test or the simulator can choose.
