# An undone history or an idle copy passed for the latest

**Found by** testers, which are models. The first two came with the fix before this one.

**How it showed.** After a database was restored to an earlier moment, pruning made the undone commits the latest. A history whose own commits were all in its base never took over. A copy that was put back with commits that the archive lacked answered for all the time since. An archiver left its work to the archiver of an idle copy, so new commits were not stored.

**Cause.** An end counted as replaced by any later part of its epoch, even while its archiver ran. Only a log object could show a history's first own commit. Only the commit from which an archiver went on was dated anew. Any change of the head counted as another's work.

**Fix.** That no longer holds for an end that was in use afterwards. A first fix went by serials, and refused 6 in 100 restores of a single history beside a crowd of archivers. A base counts if the other history has another tag under its number. The log is cut after a commit that seems to span a later stretch of the archive. A head whose reach denies a commit that the archiver had seen is ignored. Pruning says when it keeps several histories.

**Test.** Four tests in `Copies.*`.

**Cost.** None in ordinary work.
