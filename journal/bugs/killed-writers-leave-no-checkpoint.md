# Writers that were each killed after one commit left no checkpoint

**Found by** a model that looked into an unsteady test. If every writer was killed just after its only commit, beside an idle handle, the log grew to its cap.

**Cause.** Only a commit started a handle's thread for sweeps. Each writer started one, and died before its first step. The idle handle never looked.

**Fix.** The handles that tend the files once a second start that thread if a sweep is a quarter behind its schedule (`LogKeeper::see_to_late_sweep`). In a crowd those are the holders of the four posts.
Read-only handles did so too at first. A tester (a model) then found that one under `ulimit -f` took its own limit for a full disk, and expired other processes' snapshots. So they are left out, and beside only those the log still grows to its cap.

**Test.** `Footprint.AnIdleHandleMakesTheCheckpointsThatKilledWritersLeave`. Without the fix the sweep is still late after a minute. `Footprint.AReadOnlyHandleLeavesThoseCheckpointsAlone` shows the other half.
