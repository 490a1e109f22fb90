# Open: the latest commit stays ambiguous in two ordinary cases

**Found by** a tester, which is a model, before release 0.7.0. Release 0.6 chose rightly in both, by the rule that [also chose wrongly](restore-gave-another-history.md).

**How it shows.** A restore with no `--until` is refused, and names both points. Nothing is lost.

| script | cause |
|---|---|
| `archive/restored-old-backup-is-not-yet-the-latest` | The new history is only a base, and the old one's log does not reach back to that number. So nothing shows whether its last commit is its own. The next commit settles it |
| `archive/returning-primary-leaves-the-latest-ambiguous` | The old primary archives its last commit before it hears of the new one. Its history was then in use after the other began. Pruning settles it in the end |

These cures were weighed, and none was built.

| cure | why not |
|---|---|
| Take a base below the old history for a new history | An old copy that is only looked at leaves the same objects, and would pass for the latest |
| Let a commit after the other's end decide | A test copy that outlives the live database's host leaves the same objects |
| Hold the returning archiver until its relay has heard the others | The commit that only it has would never be archived |
| Store that the host was refused as parted, or that a restored database has been written | This looks sound. It needs a new kind of object, and for the first a way from the relay to the archiver |
