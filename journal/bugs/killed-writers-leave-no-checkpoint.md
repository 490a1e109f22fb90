# Writers that were each killed after one commit left no checkpoint

**Found by** a model that looked into an unsteady test. If every writer was killed just after its only commit, beside an idle handle, the log grew to its cap.

**Cause.** Only a commit started a handle's thread for sweeps. Each writer started one, and died before its first step. The idle handle never looked.

**Fix.** The handles that tend the files once a second start that thread if a sweep is a quarter behind its schedule (`LogKeeper::see_to_late_sweep`). In a crowd those are the holders of the four posts.
So a read-only handle with write access may now make checkpoints while it is open, and not only as the last to close.

**Test.** `Footprint.AnIdleHandleMakesTheCheckpointsThatKilledWritersLeave`. Without the fix the sweep is still late after a minute.
