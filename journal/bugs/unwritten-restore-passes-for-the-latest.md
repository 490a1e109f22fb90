# A restored copy that was never written passed for the latest

**Found by** a tester, which is a model. Releases 0.7.0 and 0.7.1 have it.

**How it showed.** An archive has only bases. A backup of an abandoned history is restored under another name, and gets a base there. A restore without `--until` then gave that copy's rows.

**Cause.** `was_restored_to_succeed` took the base's last commit for the copy's own. A restore notes its first own commit only if it replaces its source.

**Fix.** The base itself shows it. A restore keeps its pages' stamps and skips at least 2^24 generations, and each session's first commit stamps the root page. A base whose root page is older than that skip takes no history's place.
A new field was weighed, but would have left out existing archives and files.

**Test.** `Copies.ARestoredOneTakesOverByABaseOnlyOnceItIsWritten`, seen to fail without the fix.

**Cost.** Such a restore reads the base's first part once more for each rival. A crash skips up to 2^21 generations, so a written copy that crashes over eight times between its last commit and its base may need `--until`.
