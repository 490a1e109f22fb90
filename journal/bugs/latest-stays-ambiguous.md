# The latest commit stayed ambiguous after an old primary had returned

**Found by** a tester, which is a model, before release 0.7.0. Release 0.6 chose rightly, by the rule that [also chose wrongly](restore-gave-another-history.md).
A second case, after a very old backup was restored, [is fixed](copy-passed-for-the-latest-by-its-base.md).

**How it showed.** A restore with no `--until` was refused, and named both points. Nothing was lost.

**Cause.** The old primary archives its last commit before it hears of the new one. Its history was then in use after the other began. Pruning settles it in the end.

**Fix.** A relay that steps down for a later epoch notes that and its last commit in its folder, and its archiver stores the note as `yield/…`. The winner's archiver stores its epoch and tag as `reign/…`.
A restore passes over that very commit if the archive has one of that reign. Both objects state facts, so a late write is harmless. Pruning ignores them.

**Test.** `ClusterArchive.TakesTheLatestCommitFromThePrimaryThatAnOldOneGaveWayTo`, seen to fail without the fix.

**Cost.** An empty object for each promotion and each yield, a look for one file in each round, and one or two listings where an archive has several ends.
The restore is still refused if the old primary never met the new one, if its relay died between stepping down and the note, or if its archiver may not read that.

These cures were weighed, and none was built. A wrong choice would also let pruning remove the right history.

| cure | why not |
|---|---|
| Let a commit after the other's end decide | A test copy that outlives the live database's host leaves the same objects |
| Do so only if the other has made no commit since they parted | The live database may just have been idle |
| Prefer the later promotion | A copy of a host that is promoted for a drill has that too |
| Hold the returning archiver until its relay has heard the others | The commit that only it has would never be archived |
| Store that the host was refused as parted | A sound standby is refused likewise when its primary's files were put back, and then it alone has the confirmed commits |

**Script.** `archive/replaced-primary-that-archives-alone-is-ambiguous`, for what is left.
