# In asyncio, a read after a cancelled commit was not final

A tester, which is a model, found this. `wait_for` timed out on a slow sync, the next snapshot lacked the commit, and the program paid twice.

**Cause.** A cancellation is an unknown outcome that the engine never hears of.

**Fix.** The handle keeps the commits that were cancelled after their bodies. The next `snapshot` or `begin` stops one that is not yet ordered, and waits for the others.

**Test.** `python.aio`, `test_a_read_after_a_cancelled_update…`. Both fail without the fix.

**Cost.** That read holds up the loop for one flush, or for up to twice the timeout on a stalled disk or without a majority.
