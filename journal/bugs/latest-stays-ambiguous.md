# Open: the latest commit stays ambiguous after an old primary has returned

**Found by** a tester, which is a model, before release 0.7.0. Release 0.6 chose rightly, by the rule that [also chose wrongly](restore-gave-another-history.md).
A second case, after a very old backup was restored, [is fixed](copy-passed-for-the-latest-by-its-base.md).

**How it shows.** A restore with no `--until` is refused, and names both points. Nothing is lost. The script is `archive/returning-primary-leaves-the-latest-ambiguous`.

**Cause.** The old primary archives its last commit before it hears of the new one. Its history was then in use after the other began. Pruning settles it in the end.

These cures were weighed, and none was built. A wrong choice would also let pruning remove the right history.

| cure | why not |
|---|---|
| Let a commit after the other's end decide | A test copy that outlives the live database's host leaves the same objects |
| Do so only if the other has made no commit since they parted | The live database may just have been idle |
| Prefer the later promotion | A copy of a host that is promoted for a drill has that too |
| Hold the returning archiver until its relay has heard the others | The commit that only it has would never be archived |
| Store that the host was refused as parted | A sound standby is refused likewise when its primary's files were put back, and then it alone has the confirmed commits |
| Store that the host gave way to a later promotion, with a commit of the winner's | This looks sound. It needs a new kind of object, and a way from the relay to the archiver |
