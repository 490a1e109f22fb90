# Open: a command that commits nothing can end a spare

**Found by** a tester, which is a model, on the programs of release 0.7.0.

**How it shows.** After `wharf compact` or `wharf archive base` on a restored spare, its source's next increment is refused. Nothing is lost, and restoring the whole chain with `--replace` works.

**Cause.** A restore takes a file for a spare only if its log was never used. Those commands write records that are no commits.

**No fix was built.** It would have to prove from the header that the file was closed with the very commit that it was restored with, and that number is not kept. A mistake there would replace a written database unasked.

**Script.** `tests/known_issues/run operator/idle-compaction-ends-a-spare`.
