# A lost point stayed pending on an idle cluster

A checker (a model) saw `at_least` of lost commits wait out its timeout and give `busy`. [Tickets were cured](lost-ticket-stayed-pending.md), but points were left.

**Cause.** A point of an epoch that the host does not know was called lost only once another commit had its number.

**Fix.** Points now go the tickets' way: one is lost if a round does not bring it. So `at_least` gives `outcome_unknown`, and `holds` says no. An onlooker cannot ask for a round, and still waits.

**Test.** `Quorum.EveryHostSaysThatAPointIsLostWhoseEpochNobodyKnowsThoughNoCommitHasItsNumber`.
