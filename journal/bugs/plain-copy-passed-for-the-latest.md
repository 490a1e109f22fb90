# A plain copy with more commits passed for the latest

**Found by** a tester, which is a model, before release 0.7.0.

**How it showed.** A database was copied before it was first archived, and the copy had more commits. After one `wharf archive base` of the copy, a restore gave its rows, and pruning removed the live history.
Another tester showed the same in 0.7.0 with an old host or a replaced lagging primary that returned after a pruning, and with a copy that 0.6 had restored.

**Cause.** Any later stretch with a higher number was taken to follow an end across a gap. The archive had nothing that could tell a gap from a fork.

**Fix.** Each base has a lineage, which is the database's own list of epochs. A stretch follows an end only if that list has the end's commit. Where it is missing or too short, a restore still goes by the numbers, so that older archives restore as before,
but pruning keeps the end. Pruning also no longer gives up a history for one base of a database that was restored under another name.

A tester, also a model, found that this left an archive of nightly bases ambiguous for good after such a restore. So a second base with further commits settles it (`Copies.OneThatWasRestoredElsewhere*`).
It also found that a damaged lineage was reported as a fork. A restore now names the damage.

**Test.** `Copies.APlainOneWithMoreCommits*`, `Copies.OneBaseOfOneThatWasRestoredElsewhere*`, `Archive.GivesUpWhatCameBeforeAGap*`, and the model `ForkedHistories.ThatHaveOnlyBases*`.

**Cost.** One more object for each base, of 16 bytes an epoch. Pruning passes a gap in an older archive only after a new base or an archived commit. An older release's pruning still has the bug.

**What no archive can tell.** A copy that archives a commit of its own, after the live database's archiver has stopped, stores the very objects that it would if it had been put in that database's place. So it takes over, as the guide says.
