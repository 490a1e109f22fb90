# A full disk made a handle doubt the ticket that it had just got

Found by the simulator, with `--onlookers --seeds 53000002118` on 0.9.0, and traced by a model.

**Cause.** A process was paused inside a deferred commit. The machine got a new generation, so another's commit ended the epoch. The disk was full, so that epoch could not be listed. The process woke and asked about its ticket, which gave `outcome_unknown`. That is a needless doubt, and no wrong answer.

**Fix.** On a lone database, a handle knows that its last ticket is of this session. If the list lacks that epoch, the ticket's position answers. `point_of` still cannot.

**The checker was wrong too.** The seed asked for that ticket's point, and later about an older ticket. Those still give `outcome_unknown`, as [the guide](../../docs/guide/exactly-once.md#how-much-is-kept) and the simulator's table of errors both allow.
The checker took a session for one epoch. It now accepts that error only in a run that has had a sign of a rollback, trouble with the disk and a forgotten epoch. Keeping the dropped epochs in shared memory would answer more, and was not thought worth another state.
Seed 42000122722 of [an earlier search](../search-of-0.9.0.md) gave the same error. Its commit was not kept, and it passes on 0.9.0, so it is not known whether its cause was the same.

**Test.** `Outcome.AHandlesLastTicketIsConfirmedThoughAFullDiskHasForgottenItsEpoch`.
