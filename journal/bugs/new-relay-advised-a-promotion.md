# A relay that had just started advised a forced promotion

In [the run at the peak](../a-quorum-at-the-peak.md), one status said "too many voters have lost commits to elect one; see `wharf cluster promote`" in a sound cluster.

**Cause.** Until etcd's first answer the relay's record is empty. No voter's report was missing from that, and it had no winner.

**Fix.** An empty record describes no election.

**Test.** `Record.OneThatHasYetToBeReadAdvisesNoPromotion`.
