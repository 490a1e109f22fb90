# Reads after a deferred commit were not final

**Found by** the table of interfaces and situations in `tests/bindings/situations`, on its first runs. The model that wrote it read the third case in the code. Node and asyncio defer every commit, so all three met them in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| After a failed flush gave `outcome_unknown`, `begin` showed the commit, though it was not durable | It started at the end of the log, and so took the commit for settled | It compares commits in doubt with *confirmed* |
| After a wait for a majority timed out, a snapshot lacked the commit, which could still be confirmed | Only a wait for the disk marked its commit as in doubt | `rethrow_as_doubt` marks it, so every such error does |
| In Node and asyncio, `begin` showed another task's commit, which a failover then undid | `begin` sees its handle's deferred commits | Both use the new `begin_durable` |

**Tests.** `situations.*`, and "begin shows no commit that may yet be lost" in `node.api` and `python.aio`. Each failed without its fix.

**Cost.** In Node and asyncio, `begin` now conflicts with a commit of its own handle that is still being flushed.
