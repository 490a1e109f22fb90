# An update starved beside its own standby's exclusive transactions

An independent tester (a model) found it. The cause is also in 0.9.0.

**How it showed.** On a standby, two programs changed a row in exclusive transactions, and a third did so with `update`. That ran hundreds of times, never committed, and gave `busy` after 10 s. It did commit if the exclusive transactions were on other hosts.

**Cause.** `HostClaims::must_wait` left out the claims of the host's own losers. That is right for requests, which join those losers' chain. An exclusive transaction does not, so it took the gate during the loser's turn and spoilt every one.

**Fix.** A request for the gate waits for older granted claims of its own host too. The same load now makes 248 updates in 15 s, of which the slowest takes 0.17 s.

**Cost.** A standby's exclusive transactions wait for its older losers' turns, as those of other hosts do.

Tests: `Forwarding.NorIsItByItsOwnHostsExclusiveTransactions` and `Line.ATurnHoldsUpItsOwnHostsYoungerExclusiveTransactionsButNoChain`.
