# Node's `process.exit()` waits for a worker's unconfirmed commit

A tester, which is a model, suspected it. It is open, and `standbys/node-exit-waits-for-a-workers-commit` shows it.

**Cause.** Node ends its workers before it exits. A worker's cleanup hook closes its handles, and a close waits for deferred commits until the timeout.

**Why it stays.** The hook is not told whether the process or only the worker is ending, and in the second case the close must finish its flush and checkpoint. No cure was tried. Nothing is lost.
