# A watch from a forwarded commit missed a change

Found by an independent tester, which is a model. It needed no fault.

**How it showed.** A program on a standby committed a request, and watched for the answer from its commit's position. Another handle's answer had the same position, so the watch slept through it.

**Cause.** The applier orders unrelated workers' requests in one record, and each got that record's end. After a lost link a commit got the end of all that its host had.

**Fix.** A commit that is not the last before that end gets an even position just before it, since odd numbers can be tokens. No record ends there, so a watch gives `possible`, as it does for any position that the log does not have. That needs no state.

**Not chosen.** To keep such a position out of the handle's given ones fails when the same handle gives that number out for another commit or a snapshot.

**Cost.** Such a watch wakes once for nothing.

**Test.** `Forwarding.AWatchFromACommitMissesNoLaterOneThatCameWithIt`.
