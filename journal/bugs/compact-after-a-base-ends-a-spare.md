# Open: a base and then a compaction end a spare

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** After `wharf archive base` and `wharf compact`, a restored spare refuses increments, though its point is unchanged. Either alone does no harm. 0.7.1 refuses too.

**Cause.** `is_unwritten` in src/ops/restore.cpp is false. Which of its tests fails is not known. No fix was tried, for lack of time.

**Script.** `archive/compact-after-a-base-ends-a-spare`.
