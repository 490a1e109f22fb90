# A local read waited for a round that it did not need

Found by `Nodes.ALocalSnapshotOfARestartedQuorumsHostWaitsForARound` under TSan, where it failed in 288 of about 1,500 runs on crowded cores, and traced by a model.

**Cause.** The read found its host shut, the first round then opened the host, and the read asked for another. If the relay went away just then, it gave `busy`.

**Fix.** A local read's wait also ends once the host is open. It costs nothing.

**Test.** `Nodes.ALocalSnapshotNeedsNoSecondRoundIfTheFirstEndsJustBeforeItAsks` fails without the fix.
