# `table(name)` gave a table that the handle had dropped

**Found by** a tester (a model): `clients/table-returns-a-dropped-id`.

**Cause.** It looked only in a durable snapshot, which lacks the handle's deferred commits.

**Fix.** While the handle has any pending, the table must also be there as `begin()` sees it. Otherwise `update` finds or creates it. It costs a second look-up then.

**Test.** `Handles.ATableThatADeferredCommitDroppedIsMadeAnew`.
