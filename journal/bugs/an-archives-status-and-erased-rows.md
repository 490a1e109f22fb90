# Erased rows outlived a `compact` that succeeded, and a stranger stopped the archiver

An independent tester (a model) found three routes on the real programs. The model that fixed them found a fourth, and tried a tester's lead for the fifth.

| how it showed | cause |
|---|---|
| An archived database was moved without its hidden status. `compact` succeeded, and the log stayed for good | The last close took a missing status for an archive that is behind, and `compact` took it for no archive |
| The same happened just after `wharf archive base` | `compact` asked only for the commits before it began, and the last close for its own commits too |
| A teammate who was let in by a later `chmod` closed last, and the log stayed | The status took the main file's rights once, so he could not read it |
| In a sticky folder, a stranger's `.db-archive-00000000` ended the archiver and failed `compact` | Any owner's file passed for a status |
| A forced promotion that was killed left a backup in `.db-relay` | `compact` looked only beside the database |

**Fix.** `find_lag` answers both `compact` and the last close. A status counts only if [its owner could write the database](../marks-and-who-is-believed.md), and takes another name if a stranger has its own.
Its archiver, any open handle of its owner's and `compact` give it the main file's present rights. `compact` names what a fork has left.

**Cost.** With no archiver at work, a `compact` that commits anything now fails as busy until the archive has that too. Each handle of a database that keeps its log lists the folder once, in its background thread.

**Tests.** `ACompactionSucceedsOnlyIfTheLastCloseCanRemoveTheLog`, `AStoppedOnesStatusFollowsAChmod`, `AnArchivesStatusFollowsAChmod`, `AStrangersFileIsNoArchivesStatusAndTakesNoneOfItsNames` and `ACompactionNamesTheRowsThatAKilledForkHasLeft`.
