# A replaced primary took its successor's place in the archive

**Found by** a tester, which is a model.

**How it showed.** A lagging primary whose clock was an hour ahead was replaced, and archived its last commit only after its successor had been lost. A plain restore then lacked all that the successor had confirmed.

**Cause.** Which history came later was decided by two hosts' dates. A primary that was cut off, and went on for longer than its successor, did the same with right clocks.

**Fix.** The notes of reigns already order the two. A history of an earlier reign never takes the place of one of a later reign, so the restore asks for a point.

**Test.** `ClusterArchive.TakesNoReplacedPrimaryForItsSuccessorsSuccessor`.
