# An interactive transaction trusted a host that had been rewritten

Found by an independent tester, which is a model, through SQL on rows.

**How it showed.** In one case a query on a replaced primary showed the value of a commit that the failover had undone. In the other, a transaction outlived a whole copy of its host, and then committed on a row that the new primary had deleted. One voucher was paid twice.

**Cause.** Both compared the snapshot with a later state, across an undo or a copy. *Confirmed* passes the positions that were undone, so the snapshot passed for durable. A copy leaves free pages as they were, so a freed leaf passed for unchanged. `Workspace::advance` knew the second, but only for a transaction that had begun on a standby.

**Fix.** `Workspace::has_met_rewrite` is the one test, and every comparison that an open transaction makes with another state asks it afterwards: advancing, the two checks of an interactive transaction's reads, and the keyed `await_durable`. Its test of durability is now `is_plainly_confirmed`.

**Cost.** A transaction that spans an undo is refused even if its own rows were not touched.

**Tests.** `Forwarding.AnInteractiveTransactionShowsNoRowOfACommitThatWasUndone` and `Nodes.AnInteractiveTransactionDoesNotAdvanceOverACopy`.
