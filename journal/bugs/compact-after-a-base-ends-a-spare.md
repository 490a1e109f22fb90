# A base and then a compaction ended a spare

**Found by** a tester, which is a model, before release 0.7.2.

**How it showed.** After `wharf archive base` and `wharf compact`, a restored spare refused increments, though its point was unchanged.

**Cause.** That leaves the file closed, with the record of a node that keeps its log for an archive. `is_unwritten` took any such record for a cluster's.

**Fix.** A node that has never been in a cluster is judged by its history's end, as any lone database is.

**Test.** `Copies.ASpareThatGaveABaseEndsOnlyWithACommit`, whose new case was seen to fail without the fix.

**Cost.** None.
