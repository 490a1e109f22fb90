# A standby's SQL commit outlasted its busy timeout

**Found by** a model that held an exclusive transaction against every interface.

**How it showed.** On rows, a commit on a standby waited for an exclusive transaction on another host for 30 s, whatever its busy timeout.

**Cause.** The request took the handle's timeout to the primary as its patience. It cannot be called back, and its own host sees no exclusive transaction.

**Fix.** An interactive transaction that has a `more_time` sends a patience of a second. If the primary refuses it for an exclusive transaction, it is sent again for as long as `more_time` grants. If it is refused for any other wait, its patience doubles, up to the handle's timeout.
No message changes, so the primary may be of an earlier release.

**Cost.** Each further try sends the request again, and joins the applier's queue at its end. The primary names whatever stood in the way at the last moment, so a commit with no busy timeout can be refused after a second of other waits, if an exclusive transaction is open just then.

**Test.** `Forwarding.AnInteractiveCommitWaitsForAnExclusiveTransactionOnlyWhileItIsGrantedTime`.
