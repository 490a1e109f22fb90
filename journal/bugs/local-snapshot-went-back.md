# A local snapshot went back after a crash

Testers, which are models, took this from the docs' own admission. A quorum's host showed a commit, all its processes were killed, and a local snapshot then showed the row from before.

**Cause.** A confirmation reaches the log up to 0.1 s after readers see it. A recovery cannot tell a commit that was shown from one that the cluster will undo, and it hid both.

**Fix.** The disks are the same in both runs, so the host answers in neither. A local snapshot waits until the tail that its session began with is confirmed or undone, and gives `busy` at the timeout. Nothing new is stored.

**Tests.** `Nodes.ALocalSnapshotWaitsUntilTheTail…`. `Nodes.TheTailStaysUnseen…` asked for the old answer after each crash. It now checks the same rows and number in a snapshot of the latest commit.

**Cost.** A host that crashed under load gives no local snapshot until its relay reaches a primary. A local backup and a salvage still read it. Commits cost no more, which they would with a sync for each confirmation. That was not built.

**What stays.** An onlooker and a local backup go by the log, so they can show less than other handles have. So can a host whose disk was put back.
From reading, so can one that takes a whole copy straight after the crash, from a new primary that has yet to confirm as much.
