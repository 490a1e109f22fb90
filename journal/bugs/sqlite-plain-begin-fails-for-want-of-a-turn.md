# A plain BEGIN failed for want of a turn

A tester, which is a model, found this, and release 0.7.1 has it. While a quorum had one voter, `BEGIN; SELECT` gave "database is locked", though the lone `SELECT` was answered. So it did with local reads on a primary that was cut off.

**Cause.** A query went on without a turn only if the line of writers had used up its time. The waits for a second voter and for a round trip come before that line, and their failure was the query's.

**Fix.** On a host that takes no writes, a query takes its snapshot first, and asks for a turn only if the host takes writes by then. So it keeps its turn through an election that the snapshot waits out. Any timeout in asking for a turn now falls back to a snapshot, as fresh as a lone query's.

**Tests.** `sqlite.Faults.AHostThatHoldsWritesAnswersAPlainBegin` and `WithLocalReadsAPrimaryThatIsCutOffAnswersAPlainBegin`. Both fail without the fix.

**Cost.** With local reads, a transaction that begins during an election has no turn, so its write can be refused as on SQLite.
