# Writers that were each killed after one commit left no checkpoint

**Found by** a model that looked into an unsteady test. If every writer was killed just after its only commit, beside an idle handle, the log grew to its cap.

**Cause.** Only a commit started a handle's thread for sweeps. Each writer started one, and died before its first step. The idle handle never looked.

**The first fix, in 0.9.1,** had the handles that tend the files take up a sweep that was a quarter late, even if they were idle. A tester (a model) found that a read-only one under `ulimit -f` took its own limit for a full disk, and expired other processes' snapshots.
So read-only handles were left out, and beside only those the log still grew to its cap. Another tester then showed the same expiry with an idle handle that could write, under that limit or without ext4's reserve, in 4 runs of 4.

| option | verdict |
|---|---|
| An idle handle's sweep gives up when it lacks room | It needs a second kind of sweep, and the log would still grow beside handles that are all limited |
| A writer makes the checkpoint as it opens | One that opens and stays idle would again expire snapshots |
| **A handle's first commit works on a sweep that is late and that nobody is at** | Chosen. Only a process that commits ever sweeps, as before 0.9.1, and no commit gets past a late sweep without a step of it |

**A wrong step.** At first the backlog that a crash had left counted too, so the first commit after a recovery often made a checkpoint. Two tests of recovery showed that. Now the session must itself have logged a window.

**Cost.** Such a commit waits for up to 250 ms or a quarter of its timeout, and for one step of the sweep at least. A sweep that is late when the last writer dies stays so until the next one comes.

**Tests.** `Footprint.WritersThatAreKilledAfterTheirOnlyCommitStillMakeCheckpoints` and `Footprint.AHandleThatDoesNotCommitLeavesALateSweepAlone`. They replace the two tests of the first fix.
