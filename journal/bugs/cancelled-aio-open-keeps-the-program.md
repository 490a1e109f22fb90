# A cancelled `wharf.aio.open` kept the program

A tester, which is a model, found it on a host that was cut off. `asyncio.run` did not end until the handle's timeout, and never with `timeout=None`.

**Cause.** The open waits on the loop's default executor, which `asyncio.run` joins, and nothing told it to stop.

**Fix.** It heeds a stop request, as a cancelled commit does. The handle is closed as it is dropped.

**Test.** `test_a_cancelled_open_stops_waiting_for_the_cluster` in `python.aio`, which fails on 0.7.2. The fix costs nothing.
