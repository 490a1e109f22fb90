# A copy that committed passed for the latest

**Found by** a model that read [an earlier bug's remainder](copy-passed-for-the-latest-by-its-base.md), and reproduced by the test below.

**How it showed.** The live database's archiver was stopped. A copy for tests committed and archived to the same place. A plain restore gave the copy's rows, and a pruning removed the live history.

**Cause.** The archive then holds the very bytes that it would if the live host had died and the copy were its successor.

**Fix.** Only the original's files tell the two apart. So the archive lists the paths that have archived to it, and an archiver looks at those that came before its own.
If one still has a database with a status for this place, the archiver notes that one's last commit, which then stays among the latest. Deleting the original, or `wharf archive forget`, ends that at the copy's next round.

| other cures | why not |
|---|---|
| Refuse whenever a database at another path or host takes over | Every recovery on a new host would leave plain restores refused and the old history unprunable, until an operator said otherwise |
| The same, for a week | A service that restores at each start would not start for that week |
| Refuse the copy's archiver | A successor beside a damaged original would have no archive |

A new tester (a model) broke the first version three ways. A cluster's host listed no path. A copy at a path that the database once had counted as the earlier one, so a path now goes with its file.
And a deleted database's status passed for an original once any file got its name, so its id must now match. `Copies.OneAtAFormerPath…` and `Copies.OneDoesNotTakeOverBesideAClustersHost` test those.

**Cost.** One object for each path, which shows the path in an encrypted archive too. One more listing for a restore or a pruning.

**Left.** A copy on another host, which cannot see the original, or beside one that only releases before 0.9 have archived, which listed no path. Any rule must treat it as it treats a successor. `archive/copy-on-another-host-passes-for-the-latest` shows it.

**Test.** `Copies.OneThatCommitsTakesOverOnlyOnceItsOriginalHasGone`, seen to fail without the fix. Two tests had let a copy take over beside its original.
`Copies.OneBaseOfOne…` now demands the refusal first, and `Copies.ARestoredOneTakesOver…` forgets the original. Both keep their other checks.
