# Snapshots at their limit stopped checkpoints, and transactions that were open

An independent tester (a model) found both.

**How it showed.** One reader opened snapshots until it was refused. After twelve other handles had each made an exclusive transaction, no checkpoint ran again, and commits failed at the log's cap. A transaction that was open already could not commit 1,500 reads, and `wait` gave `outcome_unknown` for a sound ticket.

**Cause.** Four slots were kept back from snapshots, but any thread of any handle could take one for good. A commit's second lane, and a look at the history, got none of them.

**Fix.** The table has 2,048 slots beyond the limit (`base/slots.h`). Half serve second lanes, waits for tickets, liveness futexes and flushers, and such a lane is not kept once it is idle. The other half serve only checkpoints and other upkeep.

To give idle handles' slots back was drafted. It needs a state for each of three owners, and each retaking scans the full table.

**Cost.** About 0.8 MiB of addresses in the shared memory, which take no memory until they are used. If over a thousand handles each start a helper while the limit is reached, later ones get `limit_exceeded`. Those that hold the upkeep's slots still checkpoint for all.

Tests: `AtTheLimitOfSnapshots.*`.
