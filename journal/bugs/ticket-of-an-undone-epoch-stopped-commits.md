# A ticket of an undone epoch stopped its handle's commits

The simulator found this under `--focus failovers`, in the unreleased fix for [lost deferred commits](fate-of-an-ordered-commit-was-misreported.md).

A failover undid a deferred commit together with the start of its epoch. A node takes an unknown epoch for one that has yet to arrive, so each later commit waited for that ticket and gave `busy`.

A primary now counts such a ticket as lost. Test: `Nodes.ALostTicketWhoseWholeEpochWasUndoneHoldsUpNoCommit`, which fails without the fix.
