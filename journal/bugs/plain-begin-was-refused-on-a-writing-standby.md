# A plain `BEGIN` took no turn on a standby that may write

**Found by** a tester, which is a model. Four processes that read and then wrote one row had 82% of their transactions refused on a standby, and none on the primary.

**Cause.** The extension's rule that a query takes no turn on a standby was older than writing from any host.

**Fix.** It now asks whether the host may write, as SQL on rows does. With local reads, only a query that has led to a write takes a turn.

**Test.** `Faults.APlainBeginTakesItsTurnOnAStandbyThatMayWrite`.
