# Python passed on a body's exception though what it had read was not durable

**Found by** a tester (a model): `clients/python-body-exception-outruns-its-read`. After a failed flush, the documented retry raised "already billed", and the invoice was then lost.

**Cause.** The engine threw `io` in place of the body's exception, but that one was still set. The binding took it for a signal handler's, which wins.

**Fix.** `run_update` clears the body's exception when the engine's error replaces it. `KeyboardInterrupt` and `SystemExit` stay, with the error as their context. No cost.
The other callbacks (progress, streams, a bulk load's rows) say nothing about the data.

**Test.** `test_a_bodys_exception_does_not_outrun_what_it_read`.
