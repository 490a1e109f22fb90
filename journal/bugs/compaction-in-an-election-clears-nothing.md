# A compaction during an election left erased rows

**Found by** a model, by reading.

**Cause.** A compaction took a primary whose writes were banned for a moment to be a standby. So it skipped the steps that need commits, which clear erased rows, and reported success.

**Fix.** Only a shut gate makes a standby. Under a ban, a compaction waits or fails like any writer.

**Test.** `CompactInElection.DoesNotSucceedWithoutClearingErasedRows`.
