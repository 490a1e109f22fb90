# Logs that were set aside piled up, and kept erased rows unannounced

**Found by** a tester (a model): `everyday/swapped-database-logs-pile-up`. Each database that was renamed over an open one left a log of full size.

**Cause.** Such a log may hold the only copy of some commits, so it is never deleted. Most of it is zeros that were written ahead.

**Fix.** If nobody else holds it, those zeros become holes, under a lock that keeps out anyone who puts it back. Its bytes and its length stay. `wharf compact` names such files.
One that is still in use when it is set aside keeps its space.

**Tests.** `Whereabouts.ALogThatIsSetAsideKeepsItsCommitsButNotItsEmptySpace`, `command.maintenance`.
