# With very few index buckets, a commit gave `busy` every time

**Found by** a tester (a model), with a fuzzer: `few-buckets-refuse-a-commit-for-good`. It needs 1 to 4 buckets and small pages.

**Cause.** A record that outgrew a segment was taken to have links that a reset of the log would make needless. But its pages also link to each other, and no reset removes those.

**Fix.** If it overflows again after the reset, the commit is too large for one record, and goes the way of any large one. No cost.

**Test.** `Handles.ACommitWhosePagesShareFewBucketsIsNotRefused`.
