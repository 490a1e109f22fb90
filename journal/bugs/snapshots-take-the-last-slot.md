# Snapshots could take every slot, and stop all writers

**Found by** a tester, which is a model: `storage/leaked-snapshots-stop-every-writer`.

**How it showed.** One process opened snapshots up to the limit. Once the log was full, another's commits all gave `limit_exceeded`.

**Cause.** A handle takes the slot for its checkpoints at the first one.

**Fix.** Snapshots and transactions do not get the last four slots.

**What is left.** Only four handles can begin to checkpoint in that state. Others rely on those to keep the log from filling.

**Test.** `Limits.SnapshotsLeaveASlotForACheckpoint`.
