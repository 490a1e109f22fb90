# Open: a local snapshot goes back after a crash

Testers, which are models, took this from the docs' own admission. A quorum's host shows a commit, all its processes are killed, and a local snapshot then shows the row from before.

**Cause.** A confirmation reaches the log up to 0.1 s after readers see it. A recovery cannot tell a commit that was shown from one that the cluster will undo, and it hides both.

**Tried and undone** (44933b88). A local snapshot waited until the tail that its session began with was confirmed or undone. That cures it: a tester saw no read go back among 128,649.
But the same tester found four new bugs, which need no crash, and there was no time to mend and test them.

| what broke | what is left to try |
|---|---|
| The drop-in's open with local reads hung after an orderly stop under load | Give that wait a limit, without failing the open |
| `sqlite3.connect` and a feed's follower failed at their start | Their own first looks show no row, so they need not wait |
| `at_least` of a confirmed point gave `busy` | Likewise, since it promises only that point |
| After an undo, a later tail counted as inherited | Compare positions, and not commit numbers |

**Script.** `tests/known_issues/run standbys/local-snapshot-goes-back-after-a-crash`.
