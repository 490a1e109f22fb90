# With very few buckets, a primary's commit gave `limit_exceeded`

**Found by** the simulator, with seed 2000047590 of release 0.6.

**Cause.** A record that outgrows its segment with links waits for one reset of the log, and is then taken to be too large. No reset passes unconfirmed commits, so their links were all still needed.

**Fix.** A writer on a quorum waits until the horizon has passed the place where its record first overflowed, or gives `busy` at its timeout. It costs nothing otherwise.

**Test.** `Nodes.WithOneBucketACommitWaitsForTheTailThatItWouldHaveToLinkTo`, which gives `limit_exceeded` without the fix.
