# A queue's worker on a standby starved

Found by an independent tester, which is a model. It needed no fault.

**How it showed.** A body took the first row of a table and worked for 20 ms, beside a quicker worker on the primary. It lost all of 968 runs in 20 s, though its timeout was 1 s.

**Cause.** A loser's claim should cover its cursors' whole ranges after two losses, but no request carried those. So it covered only the row that was already gone. And the body's time never counted toward the timeout.

**Fix.** A request that has lost carries its cursors' ranges, and each loss counts as a setback, as it does on one host. That worker now commits in four runs.

**Cost.** A few bytes for each cursor, only after a loss.

**Test.** `Forwarding.NorIsOneThatTakesTheFirstRowOfAQueue`.

**A twin that is open.** An exclusive transaction from a standby gives up its place in the primary's line every 50 ms, since the applier cuts its waits into slices to answer barriers. The cure is a place that outlasts a slice. It was not tried, and its script is `standbys/exclusive-starves-on-a-standby`.
