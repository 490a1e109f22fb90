# A local snapshot went back after a crash

Testers, which are models, took this from the docs' own admission. A quorum's host showed a commit, all its processes were killed, and a local snapshot then showed the row from before.

**Cause.** A confirmation reaches the log up to 0.1 s after readers see it. A recovery cannot tell a commit that was shown from one that the cluster will undo, and it hid both.

**Fix.** The disks are the same in both runs, so the host answers in neither. A local snapshot waits until all that its session began with is confirmed, or one round has been answered, which shows all that anybody had seen.
The relay asks for that round as it starts. Nothing new is stored or shared.

**What failed.** A first fix (44933b88) was undone for four new bugs, which needed no crash.

| what broke | now | test |
|---|---|---|
| The drop-in's open with local reads hung after an orderly stop under load | An open shows no row, so it takes any confirmed state. So do those of Node and `wharf.aio` | `test_the_drop_in_opens_a_host_in_doubt…`, and Node's "with local reads a host opens…" |
| `sqlite3.connect` and a feed's follower failed at their start | Likewise | `Faults.AnOpenDoesNotWaitToHear…`, `test_a_host_in_doubt…` |
| `at_least` of a confirmed point gave `busy` | It promises only that point, and waits for no more | `test_a_host_in_doubt…` |
| After an undo, a later tail counted as inherited | The round ends the doubt, so undos are not looked at. That also covers a tail that was undone only for a copy | `Nodes.ATailThatFollowsTheUndo…` |

**Tests.** `Nodes.ALocalSnapshotWaitsUntilTheTail…`. `Nodes.TheTailStaysUnseen…` asked for the old answer after each crash. It now checks the same rows and number in a snapshot of the latest commit.

**Cost.** A host that crashed or was stopped under load gives no local snapshot until its relay reaches a primary. `at_least`, a local backup and a salvage still read it. Commits cost no more, which they would with a sync for each confirmation.

**What stayed,** until [0.8.0 made every local read wait for a round](../modes-and-settling.md). An onlooker, a local backup and the feed's status go by the log, so they can show less than other handles have. So can a host whose disk was put back.
The script `standbys/onlooker-goes-back-after-a-crash` shows the onlooker. No cure was tried. An onlooker would have to refuse whenever the log ends in commits that it does not show as confirmed.
From reading, so can one that crashes a second time between undoing its tail for a copy and catching up.
