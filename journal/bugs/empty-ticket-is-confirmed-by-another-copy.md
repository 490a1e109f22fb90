# Another copy confirmed the ticket of a transaction that wrote nothing

**Found by** a model, as a lead that had been seen once. A fixer, also a model, reproduced it: 0.2.0 committed another row to each of two copies, and closed them. A deferred transaction read the first copy's row, and wrote nothing.
The second copy confirmed its ticket, though it lacked that row.

**Cause.** Such a ticket is the position that was read, which in a closed file is the floor. An older release skips nothing, so both copies had one floor. It was trusted since no commit ends there.

**Fix.** The floor of a file that an older release wrote is neither given out nor confirmed, like [its last position after a crash](skips-do-not-always-keep-histories-apart.md). The transaction opens the session's first generation, and gets a ticket in that.

**Elsewhere.** Two copies that 0.1.0 wrote are upgraded to one floor too. That was reproduced, and has the same fix. A restored file's floor is random.

**Cost.** On such a file, that one transaction waits for the syncs of a session's first commit. `wait` on the position of a snapshot gives `outcome_unknown` there until something is committed.

**Left.** A standby that 0.1.0 restored keeps its floor for a ticket, since a write would end it as a standby.

**Tests.** `History.NorOfWhatATransactionThatWroteNothingReadInAnotherCopy` and `Upgrade.AnotherCopyDoesNotConfirmATransactionThatWroteNothing`.

The standby's case is `upgrade/old-standbys-share-an-empty-ticket`. No other fix was built for it.
